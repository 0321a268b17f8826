package providercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// memberFlags are shared by the commands of a provider that has joined.
type memberFlags struct {
	dir      string
	mesh     connect.Flags
	patience time.Duration

	client *client.Client
	sender *member.Sender
	joined joinedNote
}

// command completes a command whose work needs the member's folder and a client of its mesh.
func (f *memberFlags) command(cmd *cobra.Command, work func(cmd *cobra.Command, args []string) error) *cobra.Command {
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `folder` that was given to 'provider join'")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	f.mesh.Add(cmd).Flag("genesis").Hidden = true
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f.joined = joinedNoteOf(f.dir, f.mesh.Options.StateDir)
		folder, err := member.Open(f.dir)
		if err == nil {
			err = applyMemberSettings(cmd, folder)
		}
		if err != nil {
			return err
		}
		f.mesh.Genesis = folder.Path(member.GenesisFile)
		if f.client, err = f.mesh.Open(cmd); err != nil {
			return err
		}
		f.sender = &member.Sender{Folder: folder, HTTP: receptionHTTP(), Charter: f.newestCharter}
		return work(cmd, args)
	}
	return cmd
}

// requestCommand is command for one that sends requests.
func (f *memberFlags) requestCommand(cmd *cobra.Command, work func(cmd *cobra.Command, args []string) error) *cobra.Command {
	cmd.Flags().DurationVar(&f.patience, "timeout", 2*time.Minute, "how long to wait for the archive's answer, before leaving that to the daemon")
	return f.command(cmd, work)
}

func (f *memberFlags) newestCharter(ctx context.Context) *mesh.Charter {
	if v, err := f.client.Latest(ctx); err == nil {
		return connect.NewestCharter(ctx, v)
	}
	return f.sender.Genesis.Charter
}

// ask records some requests, sends them, and prints what became of them. It returns nil only if all were granted.
func (f *memberFlags) ask(cmd *cobra.Command, requests ...member.Request) error {
	if state, err := f.sender.State(); err != nil || state.Name == "" {
		return cmp.Or(err, errors.New("this provider has not joined yet; 'auditmesh provider status' says why"))
	}
	_, err := f.sender.Update(func(s *member.State) {
		for _, r := range requests {
			s.Ask(r)
		}
	})
	if err == nil {
		err = f.awaitAnswers(cmd, requests)
	}
	if err == nil {
		err = display.Show(cmd, requests, func(w io.Writer) { printRequests(w, requests) })
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(requests, func(r member.Request) bool { return r.Outcome == request.Refused }):
		return exit.NegativeError(errors.New("the archive refused"))
	case slices.ContainsFunc(requests, isUnanswered):
		return errors.New("the request is saved and not yet granted; the daemon repeats it, and 'auditmesh provider status' shows the answer")
	}
	return nil
}

func isUnanswered(r member.Request) bool { return !r.Outcome.Final() }

// awaitAnswers sends until the requests are answered or the time is up, and updates them in place.
func (f *memberFlags) awaitAnswers(cmd *cobra.Command, requests []member.Request) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), f.patience)
	defer cancel()
	for pause := time.Duration(0); slices.ContainsFunc(requests, isUnanswered) && wait.For(ctx, pause); pause += time.Second {
		if err := f.sender.SendAll(ctx); err != nil {
			return err
		}
		state, err := f.sender.State()
		if err != nil {
			return err
		}
		for i, was := range requests {
			if requests[i] = *cmp.Or(state.Last(was.Topic), &was); isUnanswered(requests[i]) && requests[i].Reason != was.Reason {
				cmd.PrintErrf("waiting: %s\n", display.Printable(requests[i].Reason))
			}
		}
	}
	return nil
}

func printRequests(w io.Writer, requests []member.Request) {
	for _, r := range requests {
		fmt.Fprintf(w, "%s\t%s", cmp.Or(r.Outcome, request.Waiting), r.Change)
		if r.Reason != "" {
			fmt.Fprintf(w, ": %s", display.Printable(r.Reason))
		}
		fmt.Fprintln(w)
	}
}

func newProviderSetCommand() *cobra.Command {
	var f memberFlags
	var capacity uint64
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Ask the archive for another capacity, payee or address",
		Long: `A lower capacity moves copies to other providers. A new payee gets the pay of later
epochs only. The daemon keeps its address up to date by itself, unless --url fixes one.`,
		Example: "  auditmesh provider set --dir /srv/items --capacity 1TB",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Var((*option.ByteCount)(&capacity), "capacity", "space offered, such as 2TB")
	payee := flags.String("payee", "", "public `account` that rewards go to")
	url := flags.String("url", "", "fixed public `URL` of the running daemon, or auto to let it find one from its next start")
	runsJobs := flags.Bool("runs-jobs", false, "whether the daemon takes jobs; it also needs serve --jobs")
	cmd.MarkFlagsOneRequired("capacity", "payee", "url", "runs-jobs")
	for _, name := range []string{"capacity", "payee", "url", "runs-jobs"} {
		cobra.CheckErr(flags.SetAnnotation(name, option.NoSetting, nil))
	}
	return f.requestCommand(cmd, func(cmd *cobra.Command, _ []string) (err error) {
		requests := []member.Request{}
		add := func(flag string, r member.Request) {
			if flags.Changed(flag) {
				requests = append(requests, r)
			}
		}
		if *url == "auto" {
			_, err = f.sender.Update((*member.State).UnfixURL)
			tell(cmd, "Restart the daemon, and it will find its address by itself.")
		} else if flags.Changed("url") {
			err = f.testURL(cmd.Context(), *url)
			add("url", member.Request{Topic: member.Address, Change: request.Change{URL: url}, Fixed: true})
		}
		if err != nil {
			return err
		}
		add("capacity", member.Request{Topic: member.Capacity, Change: request.Change{Capacity: &capacity}})
		add("payee", member.Request{Topic: member.Payee, Change: request.Change{Payee: payee}})
		add("runs-jobs", member.Request{Topic: member.Jobs, Change: request.Change{RunsJobs: runsJobs}})
		return f.ask(cmd, requests...)
	})
}

// testURL keeps a mistyped address from being saved, and then repeated for good.
func (f *memberFlags) testURL(ctx context.Context, url string) error {
	if err := mesh.CheckURL(url); err != nil {
		return exit.UsageError(err)
	}
	err := f.sender.Test(ctx, url)
	if err == nil {
		return nil
	}
	err = fmt.Errorf("nothing was changed: %w", err)
	if rejection, rejected := errors.AsType[*reception.Rejection](err); rejected && !rejection.Temporary() {
		return exit.NegativeError(err)
	}
	return err
}

func newProviderAwayCommand() *cobra.Command {
	var f memberFlags
	cmd := &cobra.Command{
		Use:   "away DURATION",
		Short: "Tell the archive that this machine will be off for a while",
		Long: `The archive then waits longer before it replaces your copies. The time counts from
now. You are not paid while you are off.`,
		Example: "  auditmesh provider away 3d --dir /srv/items\n  auditmesh provider away --cancel --dir /srv/items",
		Args:    cobra.MaximumNArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "end the absence")
	cobra.CheckErr(cmd.Flags().SetAnnotation("cancel", option.NoSetting, nil))
	return f.requestCommand(cmd, func(cmd *cobra.Command, args []string) error {
		var until time.Time
		if *cancel == (len(args) == 1) {
			return exit.UsageError(errors.New("give either a duration such as 3d, or --cancel"))
		} else if !*cancel {
			length, err := model.ParseDuration(args[0])
			if err != nil {
				return exit.UsageError(err)
			}
			until = time.Now().Add(time.Duration(length))
		}
		return f.ask(cmd, member.Request{Topic: member.Away, Change: request.Change{AwayUntil: &until}})
	})
}

func newProviderLeaveCommand() *cobra.Command {
	var f memberFlags
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Hand all copies to other providers, and leave the mesh",
		Long: `Keep the daemon running until the archive has moved your copies and retired you,
which takes a day or more. You are paid for the copies that you still hold. Keep
the store for another week, in which the archive can undo a thief's changes.
'auditmesh provider status' and the daemon's log then say that you may delete it.`,
		Example: "  auditmesh provider leave --dir /srv/items",
		Args:    cobra.NoArgs,
	}
	cancel := cmd.Flags().Bool("cancel", false, "stay after all")
	block := cmd.Flags().Bool("wait", false, "return only when this machine may be switched off")
	cmd.MarkFlagsMutuallyExclusive("cancel", "wait")
	cobra.CheckErr(cmd.Flags().SetAnnotation("cancel", option.NoSetting, nil))
	return f.requestCommand(cmd, func(cmd *cobra.Command, _ []string) error {
		if err := f.ask(cmd, member.Request{Topic: member.Leave, Change: request.Change{Leave: new(!*cancel)}}); err != nil || *cancel {
			return err
		}
		tell(cmd, "Keep the daemon running until 'auditmesh provider status' says that you may switch off.")
		if *block {
			return f.awaitRetirement(cmd)
		}
		return nil
	})
}

func (f *memberFlags) awaitRetirement(cmd *cobra.Command) error {
	ctx := cmd.Context()
	for ok := true; ok; ok = wait.For(ctx, f.sender.Genesis.Schedule.EpochLength()/2) {
		if status, err := f.status(ctx); err == nil && status.MaySwitchOff {
			tell(cmd, maySwitchOff)
			return nil
		} else if err == nil && status.Farewell != "" {
			return exit.NegativeError(errors.New(status.Farewell))
		}
	}
	return ctx.Err()
}
