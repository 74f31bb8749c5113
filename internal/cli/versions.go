package cli

import (
	"context"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/restore"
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
	Origin  string    `json:"origin"`
	Current bool      `json:"current"`
}

type deletionReport struct {
	Path      string    `json:"path"`
	Directory bool      `json:"directory"`
	Size      uint64    `json:"size"`
	Time      time.Time `json:"time"`
}

func newVersionsCommand() *cobra.Command {
	return newPathCommand("versions PATH", "List a file's retained versions, or a directory's deleted entries", runVersions)
}

func runVersions(command *cobra.Command, client siteClient, filePath string) error {
	entry, err := restore.FindEntry(command.Context(), client.meta, filePath)
	if err != nil {
		return err
	}
	report := versionsReport{Versions: []versionReport{}, Deleted: []deletionReport{}}
	if entry.Deleted != nil {
		report.addDeletion(filePath, entry.Deleted)
	}
	if inode := entry.GetLatest(); core.IsDirectory(inode) {
		err = report.addDeletedEntries(command.Context(), client.meta, filePath, inode)
	} else {
		err = report.addVersions(command.Context(), client, inode)
	}
	if err != nil {
		return err
	}
	return printReport(command, report, report.printText)
}

func (r *versionsReport) addVersions(ctx context.Context, client siteClient, inode *pb.Inode) error {
	versions, err := client.meta.ListVersions(ctx, core.InodeID(inode.GetId()))
	for index, version := range versions {
		r.Versions = append(r.Versions, versionReport{
			Version: version.GetNumber(), Size: version.GetSize(), Time: time.Unix(0, version.GetCommitTime()),
			Origin: client.getLocationName(version.GetOrigin()), Current: index == 0 && inode.GetLinkCount() > 0,
		})
	}
	return err
}

func (r *versionsReport) addDeletedEntries(ctx context.Context, meta *metaclient.Client, directoryPath string, directory *pb.Inode) error {
	return restore.VisitDeletedEntries(ctx, meta, directory.GetId(), func(entry *pb.DirectoryEntry) error {
		r.addDeletion(path.Join(directoryPath, string(entry.GetName())), entry.GetInode())
		return nil
	})
}

func (r *versionsReport) addDeletion(deletedPath string, inode *pb.Inode) {
	r.Deleted = append(r.Deleted, deletionReport{
		Path: deletedPath, Directory: core.IsDirectory(inode),
		Size: inode.GetVersion().GetSize(), Time: time.Unix(0, inode.GetChangeTime()),
	})
}

func (r *versionsReport) printText(output io.Writer) {
	for _, version := range r.Versions {
		state := "retained"
		if version.Current {
			state = "current"
		}
		fmt.Fprintf(output, "version %d\t%s\t%s\t%s, saved at %s\n", version.Version, version.Time.Format(time.DateTime), config.Size(version.Size), state, version.Origin)
	}
	for _, deletion := range r.Deleted {
		size := config.Size(deletion.Size).String()
		if deletion.Directory {
			size = "directory"
		}
		fmt.Fprintf(output, "deleted\t%s\t%s\t%s\n", deletion.Time.Format(time.DateTime), size, escapeText(deletion.Path))
	}
}
