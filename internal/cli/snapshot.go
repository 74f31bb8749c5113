package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newSnapshotCommand) }

func newSnapshotCommand() *cobra.Command {
	var keepUntilTime time.Time
	create := newNamedSnapshotCommand("create", "Freeze a tree as every site has saved it, without copying anything",
		func(command *cobra.Command, target snapshotTarget) error {
			return runSnapshotCreate(command, target, keepUntilTime)
		})
	create.Flags().Var(futureTimeFlag{pastTimeFlag{&keepUntilTime}}, "keep-until", "forbid deletion before `TIME`: RFC 3339, or a duration from now such as 30d (administrators only)")
	return console.NewGroupCommand("snapshot", "Create, delete and list read-only views of a tree, at PATH/.snapshots/NAME",
		create, newNamedSnapshotCommand("delete", "Delete a snapshot, and free what only it holds", runSnapshotDelete),
		newPathCommand("list PATH", "List the snapshots of a directory, oldest first", runSnapshotList))
}

// snapshotTarget is the snapshot that a command names. It need not exist.
type snapshotTarget struct {
	client        siteClient
	directory     core.InodeID
	directoryPath string
	name          string
}

// newNamedSnapshotCommand returns a command with the arguments PATH and NAME. A mount runs commands
// with flags and one path, so NAME travels in a hidden flag.
func newNamedSnapshotCommand(verb, description string, run func(*cobra.Command, snapshotTarget) error) *cobra.Command {
	var name string
	command := newPathCommand(verb+" PATH NAME", description, func(command *cobra.Command, client siteClient, directoryPath string) error {
		directory, err := resolveSnapshotDirectory(command.Context(), client, directoryPath)
		if err != nil {
			return err
		}
		return run(command, snapshotTarget{client, directory, directoryPath, name})
	})
	command.Flags().StringVar(&name, "name", "", "")
	command.Flags().Lookup("name").Hidden = true
	command.Args = func(command *cobra.Command, arguments []string) error {
		if getMountedCommand(command.Context()) != nil {
			return nil
		}
		if err := cobra.ExactArgs(2)(command, arguments); err != nil {
			return err
		}
		if err := core.ValidateName([]byte(arguments[1])); err != nil {
			return err
		}
		return command.Flags().Set("name", arguments[1])
	}
	return command
}

func resolveSnapshotDirectory(ctx context.Context, client siteClient, directoryPath string) (core.InodeID, error) {
	if split, err := client.meta.SplitSnapshotPath(ctx, directoryPath); err != nil {
		return 0, err
	} else if split != nil {
		return 0, core.Errorf(core.KindInvalid, "%s is in a snapshot, expected a directory such as %s", directoryPath, split.DirectoryPath)
	}
	resolved, err := client.meta.ResolvePath(ctx, directoryPath, true)
	if err != nil {
		return 0, err
	}
	if !core.IsDirectory(resolved.Inode) {
		return 0, core.Errorf(core.KindInvalid, "%s is not a directory", directoryPath)
	}
	return core.InodeID(resolved.Inode.GetId()), nil
}

// getDirectoryChanger returns the pb.Mutation.Caller for a change that only a directory's owner, or an administrator, may make.
func getDirectoryChanger(command *cobra.Command, client siteClient) (*pb.Credentials, error) {
	caller, err := getCallerCredentials(command.Context())
	if err := cmp.Or(err, checkSnapshotPathWritable(command)); err != nil || client.meta.IsAdministrator() {
		return nil, err
	}
	return caller.Encode(), nil
}

// submitChange submits mutation on behalf of the user.
func (t snapshotTarget) submitChange(command *cobra.Command, mutation *pb.Mutation) (err error) {
	if mutation.Caller, err = getDirectoryChanger(command, t.client); err != nil {
		return err
	}
	mutation.Durable = true
	_, err = t.client.meta.Mutate(command.Context(), mutation)
	return err
}

func checkSnapshotPathWritable(command *cobra.Command) error {
	if mounted := getMountedCommand(command.Context()); mounted != nil {
		return mounted.WriteRefusal
	}
	return mountcontrol.CheckWritable(command.Flags().Arg(0))
}

type snapshotReport struct {
	Name      string    `json:"name"`
	Path      string    `json:"path"`
	Time      time.Time `json:"time"`
	KeepUntil time.Time `json:"keep_until,omitzero"`
	Scheduled bool      `json:"scheduled"`
}

// newSnapshotReport takes the namespace path of the directory that contains the snapshots.
func newSnapshotReport(containerPath string, snapshot *pb.Snapshot) snapshotReport {
	name := string(snapshot.GetName())
	report := snapshotReport{Name: name, Path: path.Join(containerPath, name), Time: time.Unix(0, snapshot.GetCreateTime()), Scheduled: snapshot.GetSchedule() != nil}
	if snapshot.GetKeepUntilTime() != 0 {
		report.KeepUntil = time.Unix(0, snapshot.GetKeepUntilTime())
	}
	return report
}

// findContainerPath returns the path at which a mount shows the snapshots of the directory at directoryPath.
func findContainerPath(ctx context.Context, client siteClient, directoryPath string) (string, error) {
	containerPath := path.Join(directoryPath, core.SnapshotsName)
	resolved, err := client.meta.ResolveName(ctx, containerPath, false)
	if err == nil && resolved.Inode != nil {
		containerPath = path.Join(directoryPath, core.AlternateSnapshotsName)
	}
	return containerPath, err
}

func runSnapshotCreate(command *cobra.Command, target snapshotTarget, keepUntilTime time.Time) error {
	request := &pb.CreateSnapshot{Directory: uint64(target.directory), Name: []byte(target.name), Nonce: core.NewVersionID()}
	if !keepUntilTime.IsZero() {
		request.KeepUntilTime = keepUntilTime.UnixNano()
	}
	if err := target.submitChange(command, &pb.Mutation{Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: request}}); err != nil {
		return err
	}
	snapshot, err := target.client.meta.FindSnapshot(command.Context(), target.directory, target.name)
	if err != nil {
		return err
	}
	containerPath, err := findContainerPath(command.Context(), target.client, target.directoryPath)
	if err != nil {
		return err
	}
	report := newSnapshotReport(containerPath, snapshot)
	return console.PrintReport(command, report, func(output io.Writer) { fmt.Fprintln(output, "created", console.EscapeText(report.Path)) })
}

func runSnapshotDelete(command *cobra.Command, target snapshotTarget) error {
	snapshot, err := target.client.meta.FindSnapshot(command.Context(), target.directory, target.name)
	if core.IsNotFound(err) { // Another site may have just created it.
		if err = target.client.meta.Sync(command.Context(), target.directory); err == nil {
			snapshot, err = target.client.meta.FindSnapshot(command.Context(), target.directory, target.name)
		}
	}
	if err != nil {
		return err
	}
	request := &pb.DeleteSnapshot{Directory: snapshot.GetDirectory(), Id: snapshot.GetId()}
	if err := target.submitChange(command, &pb.Mutation{Operation: &pb.Mutation_DeleteSnapshot{DeleteSnapshot: request}}); err != nil {
		return err
	}
	report := struct {
		Deleted string `json:"deleted"`
	}{target.name}
	return console.PrintReport(command, report, func(output io.Writer) { fmt.Fprintln(output, "deleted", console.EscapeText(target.name)) })
}

func runSnapshotList(command *cobra.Command, client siteClient, directoryPath string) error {
	directory, err := resolveSnapshotDirectory(command.Context(), client, directoryPath)
	if err != nil {
		return err
	}
	containerPath, err := findContainerPath(command.Context(), client, directoryPath)
	if err != nil {
		return err
	}
	snapshots, err := client.meta.ListSnapshots(command.Context(), directory)
	if err != nil {
		return err
	}
	report := struct {
		Snapshots []snapshotReport `json:"snapshots"`
	}{[]snapshotReport{}}
	for _, snapshot := range snapshots {
		report.Snapshots = append(report.Snapshots, newSnapshotReport(containerPath, snapshot))
	}
	return console.PrintReport(command, report, func(output io.Writer) {
		fmt.Fprintln(output, "NAME\tCREATED\tDELETION")
		for _, snapshot := range report.Snapshots {
			deletion := "any time"
			if snapshot.Scheduled {
				deletion = "by its rule"
			} else if !snapshot.KeepUntil.IsZero() {
				deletion = "from " + snapshot.KeepUntil.Format(time.RFC3339)
			}
			fmt.Fprintf(output, "%s\t%s\t%s\n", console.EscapeText(snapshot.Name), snapshot.Time.Format(time.RFC3339), deletion)
		}
	})
}

// futureTimeFlag implements pflag.Value.
type futureTimeFlag struct{ pastTimeFlag }

func (f futureTimeFlag) Set(text string) error {
	const maxYear = 2261 // Later times exceed 63 bits of Unix nanoseconds.
	now := time.Now()
	value, err := parseRFC3339(text)
	if duration, durationErr := config.ParseDuration(text); durationErr == nil {
		value, err = now.Add(time.Duration(duration)), nil
	}
	if err != nil || !value.After(now) || value.Year() > maxYear {
		return fmt.Errorf("expected an RFC 3339 time between now, %s, and the year %d, or a duration such as 30d", now.Format(time.RFC3339), maxYear)
	}
	*f.value = value
	return nil
}

// snapshotUsage is the part of the report of `du` that describes one snapshot.
type snapshotUsage struct {
	Directory string `json:"directory"`
	Name      string `json:"name"`
	// Bytes are those that no current version has. Each is charged to one snapshot that shows it.
	Bytes uint64 `json:"bytes"`
	// ExclusiveBytes are those that deleting only this snapshot frees.
	ExclusiveBytes uint64 `json:"exclusive_bytes"`
}

// listSnapshotUsage omits the snapshots of the directories that the user cannot reach.
func listSnapshotUsage(ctx context.Context, client siteClient, directory uint64) ([]snapshotUsage, error) {
	costs, err := client.meta.ListSnapshotCosts(ctx, core.InodeID(directory))
	usages := []snapshotUsage{}
	for _, cost := range costs {
		if isHidden, err := classifyAccessError(checkCallerAccess(ctx, cost.DirectoryPath, listAccess)); err != nil {
			return nil, err
		} else if !isHidden {
			usages = append(usages, snapshotUsage{cost.DirectoryPath, string(cost.Snapshot.GetName()), cost.HeldBytes, cost.ExclusiveBytes})
		}
	}
	return usages, err
}

func printSnapshotUsage(output io.Writer, usages []snapshotUsage) {
	if len(usages) > 0 {
		fmt.Fprintln(output, "\nDIRECTORY\tSNAPSHOT\tHOLDS\tONLY IN IT")
	}
	for _, usage := range usages {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", console.EscapeText(usage.Directory), console.EscapeText(usage.Name), config.Size(usage.Bytes), config.Size(usage.ExclusiveBytes))
	}
}
