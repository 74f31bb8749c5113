package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/restore"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newVersionsCommand) }

type versionsReport struct {
	Versions []versionReport `json:"versions"`
	// Deleted has the deleted or replaced file of the path itself and, for a directory, its deleted entries.
	Deleted []deletionReport `json:"deleted"`
}

type versionReport struct {
	Version uint64    `json:"version"`
	Size    uint64    `json:"size"`
	Time    time.Time `json:"time"`
	EndTime time.Time `json:"until,omitzero"`
	Origin  string    `json:"origin"`
	Current bool      `json:"current"`
	// EarlierFile marks a file that had the path before the latest one. Its version numbers are its own.
	EarlierFile   bool   `json:"earlier_file"`
	SymlinkTarget string `json:"symlink_target,omitempty"`
	core.Author
}

type deletionReport struct {
	Path      string    `json:"path"`
	Directory bool      `json:"directory"`
	Size      uint64    `json:"size"`
	Time      time.Time `json:"time"`
}

func newVersionsCommand() *cobra.Command {
	command := newPathCommand("versions PATH", "List what a path has held, and a directory's deleted entries", runVersions)
	command.Annotations = map[string]string{keepsSymlinkAnnotation: "true"}
	return command
}

func runVersions(command *cobra.Command, client siteClient, namespacePath string) error {
	caller, err := getCallerCredentials(command.Context())
	if err != nil {
		return err
	}
	ctx, reader := command.Context(), restore.Reader{Meta: client.meta, Caller: caller}
	entry, err := reader.FindEntry(ctx, namespacePath)
	if err != nil {
		return err
	}
	versions, versionsErr := reader.ListVersions(ctx, entry)
	children, childrenErr := reader.ListChildren(ctx, entry, "")
	if err := cmp.Or(versionsErr, childrenErr); err != nil {
		return err
	}
	report := versionsReport{Versions: []versionReport{}, Deleted: []deletionReport{}}
	for _, held := range versions {
		report.Versions = append(report.Versions, newVersionReport(client, entry, held))
	}
	for _, listed := range append([]*restore.Entry{entry}, children...) {
		if listed.Deleted != nil {
			report.addDeletion(listed.Path, listed.Deleted)
		}
	}
	return console.PrintReport(command, report, report.printText)
}

func newVersionReport(client siteClient, entry *restore.Entry, held restore.HeldVersion) versionReport {
	report := versionReport{
		Version: held.Version.GetNumber(), Size: held.Version.GetSize(), Time: time.Unix(0, held.StartTime), Current: held.EndTime == 0,
		EarlierFile: held.Inode.GetId() != entry.GetLatest().GetId(), SymlinkTarget: string(held.Inode.GetSymlinkTarget()),
	}
	if held.Version != nil {
		report.Origin, report.Author = client.getLocationName(held.Version.GetOrigin()), core.DecodeAuthor(held.Version.GetAuthor())
	}
	if !report.Current {
		report.EndTime = time.Unix(0, held.EndTime)
	}
	return report
}

// printText prints the exact time, which `restore --at` accepts, and only a number that `restore --version` accepts.
func (r versionReport) printText(output io.Writer) {
	label, size, state := fmt.Sprint("version ", r.Version), config.Size(r.Size).String(), "retained"
	if r.Current {
		state = "current"
	}
	switch {
	case r.SymlinkTarget != "":
		label, size = "symlink", "to "+console.EscapeText(r.SymlinkTarget)
	case r.Version == 0:
		label = "special file"
	case r.EarlierFile:
		label = "earlier file"
	}
	if r.Origin != "" {
		state += ", saved at " + r.Origin
	}
	if author := core.FormatAuthor(r.Author); author != "" {
		state += " by " + console.EscapeText(author)
	}
	fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", label, r.Time.Format(time.RFC3339Nano), size, state)
}

func (r *versionsReport) addDeletion(deletedPath string, inode *pb.Inode) {
	r.Deleted = append(r.Deleted, deletionReport{
		Path: deletedPath, Directory: core.IsDirectory(inode),
		Size: inode.GetVersion().GetSize(), Time: time.Unix(0, inode.GetChangeTime()),
	})
}

func (r *versionsReport) printText(output io.Writer) {
	for _, version := range r.Versions {
		version.printText(output)
	}
	for _, deletion := range r.Deleted {
		size := config.Size(deletion.Size).String()
		if deletion.Directory {
			size = "directory"
		}
		fmt.Fprintf(output, "deleted\t%s\t%s\t%s\n", deletion.Time.Format(time.RFC3339Nano), size, console.EscapeText(deletion.Path))
	}
}
