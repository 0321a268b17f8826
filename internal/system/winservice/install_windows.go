package winservice

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/mgr"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	account = `NT AUTHORITY\LocalService`
	// restartAfter is the pause before each new start, as when a drive is not there yet at boot.
	restartAfter = 15 * time.Second
	// watchFor is how long a new service must keep running to count as started.
	watchFor = 3 * time.Second
)

func connect() (*mgr.Mgr, error) {
	manager, err := mgr.Connect()
	if errors.Is(err, fs.ErrPermission) {
		err = errors.New(`this needs a terminal that was opened with "Run as administrator"`)
	}
	return manager, err
}

func install(ctx context.Context, config Config) (log string, err error) {
	manager, err := connect()
	if err != nil {
		return "", err
	}
	defer manager.Disconnect() //nolint:errcheck // it only closes a handle
	programs, err := windows.KnownFolderPath(windows.FOLDERID_ProgramFiles, 0)
	if err != nil {
		return "", err
	}
	home := filepath.Join(programs, config.Name)
	program, log := filepath.Join(home, "auditmesh.exe"), logPath(home)
	if err := grantAll(config, filepath.Dir(log)); err != nil {
		return "", err
	}
	service, err := register(manager, config, program)
	if err != nil {
		return "", fmt.Errorf("registering the service: %w", err)
	}
	defer service.Close()
	if err := stop(ctx, service); err != nil {
		return "", err
	}
	if err := copyProgram(program); err != nil {
		return "", err
	}
	_ = firewall(ctx, "delete", config.Name) // it fails if there is no rule yet
	if err := firewall(ctx, "add", config.Name, "dir=in", "action=allow", "program="+program); err != nil {
		config.Warn(err) // Windows' firewall may be off, or replaced by another
	}
	return log, start(ctx, service, log)
}

func grantAll(config Config, logs string) error {
	const (
		read   = windows.FILE_GENERIC_READ | windows.FILE_GENERIC_EXECUTE
		change = read | windows.FILE_GENERIC_WRITE | windows.DELETE
	)
	err := errors.Join(durable.MkdirAll(logs), grant(logs, change))
	for _, path := range config.Writes {
		err = errors.Join(err, grant(path, change))
	}
	for _, path := range config.Reads {
		err = errors.Join(err, grant(path, read))
	}
	return err
}

// grant adds rights for the service's account to a file, or to a folder and all that is not private in it.
func grant(path string, rights windows.ACCESS_MASK) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("letting the service use %s: %w", path, err)
		}
	}()
	old, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil || old == nil {
		return err
	}
	list, _, _ := old.DACL()
	if list == nil { // as on exFAT, where everyone may do anything
		return nil
	}
	service, err := windows.CreateWellKnownSid(windows.WinLocalServiceSid)
	if err != nil {
		return err
	}
	var pinned runtime.Pinner // the entry holds the account's address as a number
	pinned.Pin(service)
	defer pinned.Unpin()
	list, err = windows.ACLFromEntries([]windows.EXPLICIT_ACCESS{{
		AccessPermissions: rights, AccessMode: windows.GRANT_ACCESS, Inheritance: windows.SUB_CONTAINERS_AND_OBJECTS_INHERIT,
		Trustee: windows.TRUSTEE{TrusteeForm: windows.TRUSTEE_IS_SID, TrusteeValue: windows.TrusteeValueFromSID(service)},
	}}, list)
	if err != nil {
		return err
	}
	return windows.SetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, list, nil)
}

// register makes the service, or changes the one that is there.
func register(manager *mgr.Mgr, config Config, program string) (*mgr.Service, error) {
	args := append([]string{Marker}, config.Args...)
	settings := mgr.Config{
		ServiceType: windows.SERVICE_WIN32_OWN_PROCESS, StartType: mgr.StartAutomatic, ErrorControl: mgr.ErrorNormal,
		DisplayName: config.Name, Description: config.Description, ServiceStartName: account,
	}
	service, err := manager.OpenService(config.Name)
	if err == nil {
		const same = windows.SERVICE_NO_CHANGE
		command := windows.StringToUTF16Ptr(windows.ComposeCommandLine(append([]string{program}, args...)))
		err = windows.ChangeServiceConfig(service.Handle, same, settings.StartType, same, command, nil, nil, nil, nil, nil, nil)
	} else if service, err = manager.CreateService(config.Name, program, settings, args...); err != nil {
		return nil, err
	}
	restart := []mgr.RecoveryAction{{Type: mgr.ServiceRestart, Delay: restartAfter}} // Windows repeats the last action for ever
	if err := errors.Join(err, service.SetRecoveryActions(restart, windows.INFINITE)); err != nil {
		return nil, errors.Join(err, service.Close())
	}
	return service, nil
}

func copyProgram(to string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.ReadFile(self)
	if err != nil {
		return err
	}
	return durable.Ensure(to, program)
}

func firewall(ctx context.Context, verb, name string, rule ...string) error {
	system, err := windows.GetSystemDirectory()
	if err != nil {
		return err
	}
	args := append([]string{"advfirewall", "firewall", verb, "rule", "name=" + name}, rule...)
	if out, err := exec.CommandContext(ctx, filepath.Join(system, "netsh.exe"), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("cannot %s a rule in the firewall: %w: %s", verb, err, bytes.TrimSpace(out))
	}
	return nil
}

func start(ctx context.Context, service *mgr.Service, log string) error {
	err := service.Start()
	if err == nil && !wait.For(ctx, watchFor) {
		return ctx.Err()
	}
	if status, _ := service.Query(); err != nil || status.State != svc.Running {
		return errors.Join(fmt.Errorf("the service is installed, but does not keep running; %s ends with: %s", log, lastLine(log)), err)
	}
	return nil
}

func lastLine(path string) []byte {
	text, _ := osfile.ReadFile(path) // there may be none
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

// stop returns once a service has stopped. One that is starting takes no order, so it is asked again.
func stop(ctx context.Context, service *mgr.Service) error {
	ctx, cancel := context.WithTimeout(ctx, stopLimit)
	defer cancel()
	for {
		status, err := service.Query()
		if err != nil || status.State == svc.Stopped {
			return err
		} else if status.State == svc.Running {
			_, err = service.Control(svc.Stop)
		}
		if !wait.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the service has not stopped: %w", cmp.Or(err, ctx.Err()))
		}
	}
}

func uninstall(ctx context.Context, name string) error {
	manager, err := connect()
	if err != nil {
		return err
	}
	defer manager.Disconnect() //nolint:errcheck // it only closes a handle
	service, err := manager.OpenService(name)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer service.Close()
	if err := stop(ctx, service); err != nil {
		return err
	}
	_ = firewall(ctx, "delete", name) // it fails if there is no rule
	return service.Delete()
}
