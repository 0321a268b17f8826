package providercmd

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/winservice"
)

func newProviderServiceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "service",
		Short:   "Run the daemon as a Windows service, which starts at boot",
		Example: `  auditmesh provider service install --dir D:\items`,
		Hidden:  runtime.GOOS != "windows",
	}
	cmd.PersistentFlags().String("instance", "provider", "the service is auditmesh-`NAME`; give each daemon on a machine its own")
	cmd.AddCommand(newServiceInstallCommand(), &cobra.Command{
		Use:     "uninstall",
		Short:   "Stop and remove the service, and leave all files",
		Example: "  auditmesh provider service uninstall",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			name, err := serviceName(cmd)
			if err != nil {
				return err
			}
			return winservice.Uninstall(cmd.Context(), name)
		},
	})
	return cmd
}

func serviceName(cmd *cobra.Command) (string, error) {
	instance := cmd.Flag("instance").Value.String()
	if err := mesh.CheckName(instance); err != nil {
		return "", exit.UsageError(fmt.Errorf("--instance: %w", err))
	}
	return "auditmesh-" + instance, nil
}

func newServiceInstallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install",
		Short: "Install and start the service",
		Long: `The service runs 'provider serve' with the flags that are given here, as the account
Local Service. This command copies the program into Program Files, gives that account
the store and the key, and lets the program through Windows' firewall.

Run it as an administrator. Run it again to change a flag, or to upgrade the program.`,
		Example: `  auditmesh provider service install --dir D:\items`,
		Args:    cobra.NoArgs,
		RunE:    installService,
	}
	cmd.Flags().AddFlagSet(newProviderServeCommand().LocalFlags())
	return cmd
}

func installService(cmd *cobra.Command, _ []string) error {
	config, err := serviceConfig(cmd)
	if err != nil {
		return exit.UsageError(err)
	}
	log, err := winservice.Install(cmd.Context(), config)
	if err != nil {
		return err
	}
	return display.Show(cmd, map[string]string{"service": config.Name, "log": log}, func(w io.Writer) {
		fmt.Fprintf(w, "The service %s is running, and will start at boot. Its log is %s.\n", config.Name, log)
	})
}

// serviceConfig passes on the flags of `provider serve` that are set, also by the environment or --config.
func serviceConfig(cmd *cobra.Command) (config winservice.Config, err error) {
	config = winservice.Config{
		Description: "Stores and serves items for an auditmesh archive.",
		Args:        []string{"provider", "serve"},
		Warn:        func(err error) { cmd.PrintErrln("warning:", err) },
	}
	if config.Name, err = serviceName(cmd); err != nil {
		return config, err
	} else if !cmd.Flag("dir").Changed {
		return config, errors.New("a service needs --dir, since it would not get a bucket's keys")
	}
	newProviderServeCommand().LocalFlags().VisitAll(func(ofServe *pflag.Flag) {
		if flag := cmd.Flag(ofServe.Name); flag.Changed {
			err = errors.Join(err, passOn(&config, flag))
		}
	})
	// A key in the store, as `provider join` leaves it, is private and inherits no rights.
	dir := cmd.Flag("dir").Value.String()
	secrets, _ := fs.Glob(os.DirFS(dir), "*/*.key") // only a bad pattern is an error
	for _, name := range secrets {
		config.Reads = append(config.Reads, filepath.Join(dir, name))
	}
	return config, err
}

// passOn adds a flag to a service. The service may read a flag's file, and change its folder.
func passOn(config *winservice.Config, flag *pflag.Flag) (err error) {
	values := []string{flag.Value.String()}
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		values = list.GetSlice()
	}
	kind, _ := pflag.UnquoteUsage(flag)
	paths := map[string]*[]string{"file": &config.Reads, "folder": &config.Writes}[kind]
	for _, value := range values {
		if paths != nil {
			if value, err = osfile.Resolve(value); err != nil {
				return fmt.Errorf("--%s: %w", flag.Name, err)
			}
			*paths = append(*paths, value)
		}
		config.Args = append(config.Args, "--"+flag.Name+"="+value)
	}
	return nil
}
