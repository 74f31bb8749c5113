// A user who cannot read a key has the mount run the command. The mount parses the same
// flags and runs the same code with its own client, and this file checks that user's permissions.

package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/changefeed"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/inputlist"
	"github.com/tallowmere/shotfs/internal/tools/restore"
	"github.com/tallowmere/shotfs/proto/pb"
)

// accessByMountedCommand lists the commands that a mount runs, with the access that each needs to a
// directory at its path. Those with checksOwnAccess also judge earlier permissions.
var accessByMountedCommand = map[string]uint32{
	"where": unix.F_OK, "du": listAccess, "prefetch": listAccess, "wait": listAccess, "watch": listAccess,
	"quota show": listAccess, "quota purge": listAccess,
	"snapshot create": unix.X_OK, "snapshot delete": unix.X_OK, "snapshot list": unix.X_OK,
	"seal": unix.X_OK, "unseal": unix.X_OK,
	"versions": checksOwnAccess, "restore": checksOwnAccess,
}

const (
	listAccess      = unix.R_OK | unix.X_OK
	checksOwnAccess = 1 << 31
)

var errNoKey = errors.New("this command connects to the nodes, so run it as a user who can read a key")

type mountedCommandKey struct{}

// getMountedCommand returns nil unless ctx is that of a command that a mount runs.
func getMountedCommand(ctx context.Context) *mount.Command {
	mounted, _ := ctx.Value(mountedCommandKey{}).(*mount.Command)
	return mounted
}

// forwardToMount returns err unless it is errNoKey and the mount can run command instead.
func forwardToMount(command *cobra.Command, located *mountcontrol.Path, err error) error {
	name := strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")
	if _, isServed := accessByMountedCommand[name]; !isServed || !errors.Is(err, errNoKey) {
		return err
	}
	arguments := []string{name}
	command.Flags().Visit(func(flag *pflag.Flag) { arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String()) })
	exitCode, err := located.RunCommand(command.Context(), arguments, command.OutOrStdout(), command.ErrOrStderr())
	if err == nil && exitCode != console.ExitSuccess {
		return console.ExitCodeError(exitCode)
	}
	return err
}

// runMountedCommand is mount.Options.RunCommand.
func runMountedCommand(ctx context.Context, mounted *mount.Command) int {
	ctx = context.WithValue(ctx, mountedCommandKey{}, mounted)
	if len(mounted.Arguments) > 0 && mounted.Arguments[0] == inputlist.MountCommand {
		serveInputList(ctx, mounted) // The leader checks the caller's permissions.
		return console.ExitSuccess
	}
	if err := authorizeMountedCommand(ctx, mounted); err != nil {
		console.PrintError(mounted.Stderr, mounted.Arguments, err)
		return console.ExitFailure
	}
	return Run(ctx, slices.Concat(strings.Fields(mounted.Arguments[0]), mounted.Arguments[1:], []string{mounted.Path}), mounted.Stdout, mounted.Stderr)
}

func authorizeMountedCommand(ctx context.Context, mounted *mount.Command) error {
	// Any other flag could consume the path, and `du` without one would use the administrator's key.
	isMalformed := func(flag string) bool { return !strings.HasPrefix(flag, "--") || !strings.Contains(flag, "=") }
	if len(mounted.Arguments) == 0 || slices.ContainsFunc(mounted.Arguments[1:], isMalformed) {
		return fmt.Errorf("the arguments are %q, expected a command and --NAME=VALUE flags", mounted.Arguments)
	}
	switch access, isServed := accessByMountedCommand[mounted.Arguments[0]]; {
	case !isServed:
		return fmt.Errorf("a mount does not run the command %q", mounted.Arguments[0])
	case access == checksOwnAccess:
		return nil
	default:
		err := checkCallerAccess(ctx, mounted.Path, access)
		if core.IsNotFound(err) && mounted.Arguments[0] == "watch" { // It may await the path, and checks each event.
			return nil
		}
		return err
	}
}

// checkMountWritable fails if the user reaches the last argument of command through a read-only mount.
func checkMountWritable(command *cobra.Command) error {
	if mounted := getMountedCommand(command.Context()); mounted != nil {
		return mounted.WriteRefusal
	}
	return mountcontrol.CheckWritable(command.Flags().Arg(command.Flags().NArg() - 1))
}

// checkCallerAccess fails if the user of a mounted command cannot reach namespacePath or, if that is a directory, lacks access to it.
// For a file, write access is required of the file or of its directory.
func checkCallerAccess(ctx context.Context, namespacePath string, access uint32) error {
	mounted := getMountedCommand(ctx)
	if mounted == nil {
		return nil
	}
	if !core.IsWithin(namespacePath, mounted.Subtree) {
		return core.Errorf(core.KindPermission, "%s is outside the mount", namespacePath)
	}
	if namespacePath != mounted.Subtree {
		parentAccess := uint32(unix.X_OK)
		if core.IsWithin(path.Dir(namespacePath), mounted.Path) { // The user has not named the directories below the command's path.
			parentAccess |= access & unix.R_OK
		}
		if err := checkCallerAccess(ctx, path.Dir(namespacePath), parentAccess); err != nil {
			return err
		}
	}
	resolved, err := mounted.Client.Meta().ResolvePath(ctx, namespacePath, false)
	if err != nil {
		return err
	}
	// The caller's kernel has followed every symbolic link that the caller can follow.
	if inode := resolved.Inode; len(inode.GetSymlinkTarget()) > 0 || core.IsDirectory(inode) && !mounted.Caller.HasAccess(inode, access) {
		return core.Errorf(core.KindPermission, "%s: permission denied for uid %d", namespacePath, mounted.Caller.UID)
	}
	if !mounted.Caller.HasAccess(resolved.Inode, access&unix.W_OK) {
		return checkCallerAccess(ctx, path.Dir(namespacePath), unix.W_OK)
	}
	return nil
}

// isHiddenFromCaller reports whether the user of a mounted command could not list the name at namespacePath.
func isHiddenFromCaller(ctx context.Context, namespacePath string) (bool, error) {
	return classifyAccessError(checkCallerAccess(ctx, path.Dir(namespacePath), listAccess))
}

// wasHiddenFromCaller is isHiddenFromCaller for the ancestors that still exist, and for those that the directory had at the time of event.
// It does not hide the arrival of a version that is still current, which the user can see now.
func wasHiddenFromCaller(ctx context.Context, namespacePath string, event *changefeed.Event) (bool, error) {
	mounted := getMountedCommand(ctx)
	if mounted == nil {
		return false, nil
	}
	isHidden, err := isAncestorHidden(ctx, mounted, path.Dir(namespacePath))
	if isHidden && err == nil && (event.Type == changefeed.Removed || namespacePath != event.Path) {
		isHidden, err = isRemainingAncestorHidden(ctx, mounted, path.Dir(namespacePath), event.Time.UnixNano())
	}
	if isHidden || mounted.Caller.UID == 0 {
		return isHidden, err
	}
	reader := restore.Reader{Meta: mounted.Client.Meta(), Caller: mounted.Caller}
	directory, accessTime := &pb.Inode{Id: changefeed.GetDirectory(event, namespacePath)}, event.Time.UnixNano()
	if directory.GetId() == 0 || reader.Meta.GetClusterVersion() < core.ClusterVersion4 {
		resolved, err := reader.Meta.ResolvePath(ctx, path.Dir(namespacePath), false)
		if err != nil {
			return classifyAccessError(err)
		}
		directory = resolved.Inode
	}
	if event.Type == changefeed.Removed || namespacePath != event.Path {
		accessTime-- // The event may be the move of the directory itself.
	}
	_, err = reader.Meta.QueryOne(ctx, reader.NewAccessQuery(directory, accessTime, listAccess))
	if core.IsNotFound(err) {
		return true, fmt.Errorf("%w: the permissions of a removed directory are no longer retained", changefeed.ErrCursorExpired)
	}
	if core.GetKind(err) != core.KindPermission || event.Type == changefeed.Removed || namespacePath != event.Path {
		return classifyAccessError(err)
	}
	current, err := reader.Meta.ResolvePath(ctx, namespacePath, false)
	if err != nil {
		return classifyAccessError(err)
	}
	version := current.Inode.GetVersion()
	return version.GetNumber() != event.Version || version.GetSize() != event.Size, nil
}

// isAncestorHidden reports whether the user cannot list directoryPath or, if that is no longer a directory, search its deepest ancestor that is.
func isAncestorHidden(ctx context.Context, mounted *mount.Command, directoryPath string) (bool, error) {
	walk, err := mounted.Client.Meta().WalkPath(ctx, directoryPath, true)
	if len(walk.Symlinks) > 0 {
		err = checkCallerAccess(ctx, path.Dir(walk.Symlinks[0].Path), unix.X_OK)
	} else if err == nil {
		err = checkCallerAccess(ctx, directoryPath, listAccess)
	}
	if kind := core.GetKind(err); kind == core.KindNotFound || kind == core.KindNotDirectory {
		return false, nil // checkCallerAccess starts at the root, so every existing ancestor has passed.
	}
	return classifyAccessError(err)
}

// classifyAccessError reports whether err hides a name, and returns it if it is a failure of another kind.
func classifyAccessError(err error) (bool, error) {
	if kind := core.GetKind(err); kind == core.KindPermission || kind == core.KindNotFound || kind == core.KindNotDirectory {
		return true, nil
	}
	return err != nil, err
}
