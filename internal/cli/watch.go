package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/changefeed"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { registerCommand(newWatchCommand) }

func newWatchCommand() *cobra.Command {
	var request changefeed.Request
	command := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print the changes under PATH in causal order, each once it is readable at this site",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWatch(command, arguments[0], request)
		},
	}
	command.Flags().StringVar(&request.Match, "match", "", "print only paths, relative to PATH, that match `GLOB`")
	command.Flags().StringVar(&request.Cursor, "cursor", "", "resume after the event that had `CURSOR`")
	console.AddJSONFlag(command)
	return command
}

func runWatch(command *cobra.Command, localPath string, request changefeed.Request) error {
	err := followLocalPath(command.Context(), localPath, request, func(event changefeed.Event) error {
		return console.PrintReport(command, event, func(output io.Writer) { printWatchEvent(output, event) })
	})
	if errors.Is(err, errNoKey) {
		located, locateErr := mountcontrol.Locate(command.Context(), localPath)
		err = forwardToMount(command, located, cmp.Or(locateErr, err))
	}
	switch {
	case command.Context().Err() != nil:
		return nil // A signal is the normal end of a watch.
	case errors.Is(err, changefeed.ErrCursorExpired):
		return core.Errorf(core.KindCursorExpired, "%w; watch without --cursor, then rescan the tree", err)
	default:
		return err
	}
}

// followLocalPath passes the changes under a path inside a mount to handle, until ctx ends or handle fails.
func followLocalPath(ctx context.Context, localPath string, request changefeed.Request, handle func(changefeed.Event) error) error {
	if mounted := getMountedCommand(ctx); mounted != nil {
		request.Path, request.Symlinks, request.WithAccessChanges = mounted.Path, mounted.Symlinks, mounted.Caller.UID != 0
		for _, symlink := range mounted.Symlinks {
			if err := checkCallerAccess(ctx, path.Dir(string(symlink.GetPath())), unix.X_OK); err != nil {
				return err
			}
		}
		expander := &accessExpander{mounted: mounted, match: request.Match, handle: handle}
		return followChanges(ctx, mounted.Client.Meta(), request, func(event changefeed.Event) error { return expander.handleEvent(ctx, event) })
	}
	located, endpoint, err := openMountPath(ctx, localPath, true)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	meta := metaclient.New(endpoint, located.Site, metaclient.Options{})
	defer meta.Close()
	request.Path, request.Symlinks = located.NamespacePath, located.Symlinks
	return followChanges(ctx, meta, request, handle)
}

// filterEvent removes the names that the user of a mounted command could not list.
func filterEvent(ctx context.Context, event *changefeed.Event) (isVisible bool, err error) {
	for _, eventPath := range []*string{&event.Path, &event.PreviousPath} {
		if *eventPath == "" {
			continue
		}
		isHidden, err := wasHiddenFromCaller(ctx, *eventPath, event)
		if err != nil {
			return false, err
		}
		if isHidden {
			*eventPath = ""
		}
	}
	if event.Path == "" && event.PreviousPath != "" {
		event.Type, event.Path, event.PreviousPath = changefeed.Removed, event.PreviousPath, ""
	}
	return event.Path != "" || event.Type == changefeed.Checkpoint, nil
}

func followChanges(ctx context.Context, meta *metaclient.Client, request changefeed.Request, handle func(changefeed.Event) error) error {
	for event, err := range changefeed.Follow(ctx, meta, request) {
		if err == nil {
			err = handle(event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func printWatchEvent(output io.Writer, event changefeed.Event) {
	if event.Type != changefeed.Checkpoint {
		fmt.Fprintf(output, "%s\t%s\t%s", event.Cursor, event.Type, console.EscapeText(event.Path))
		if author := core.FormatAuthor(core.Author{User: event.User, UID: event.UID, Machine: event.Machine}); author != "" {
			fmt.Fprintf(output, "\t%s", console.EscapeText(author))
		}
		fmt.Fprintln(output)
	}
}
