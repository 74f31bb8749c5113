package cli

import (
	"cmp"
	"context"
	"os"
	"path"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement/inputs"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newPrefetchCommand) }

func newPrefetchCommand() *cobra.Command {
	var siteName string
	var pinDuration config.Duration
	command := newPathCommand("prefetch PATH... | --files-from FILE", "Bring files and trees into a site's cache ahead of a job", func(command *cobra.Command, client siteClient, path string) error {
		inode, err := client.resolveInode(command.Context(), path)
		request := &pb.PrefetchTreeRequest{Inode: inode}
		if isMissingPath(err) && command.Flags().Changed("pin") && pinDuration == 0 {
			request.UnpinnedPath = []byte(path)
			path, err = client.findExistingAncestor(command.Context(), path) // Whoever can create the path could also end its pin.
		}
		if err != nil {
			return err
		}
		if request.Site, err = client.findOptionalSite(siteName); err != nil {
			return err
		}
		if command.Flags().Changed("pin") {
			// A pin is shared by the site, and replaces the previous one.
			if err := cmp.Or(checkMountWritable(command), checkCallerAccess(command.Context(), path, unix.W_OK)); err != nil {
				return err
			}
			request.PinNanoseconds = new(int64(pinDuration))
		}
		return reportTreeOperation(command, func(onProgress func(*pb.TreeProgress)) (*pb.TreeProgress, error) {
			return client.placement.PrefetchTree(command.Context(), request, onProgress)
		})
	})
	prefetchTree := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if getMountedCommand(command.Context()) != nil && command.Flags().Changed(filesFromFlag) {
			return core.Errorf(core.KindPermission, "a mount reads no file for --%s", filesFromFlag)
		}
		if getMountedCommand(command.Context()) != nil || len(arguments) == 1 && !command.Flags().Changed(filesFromFlag) && !isFramePattern(arguments[0]) {
			return prefetchTree(command, arguments)
		}
		request := &pb.InputRequest{Prefetch: true}
		if command.Flags().Changed("pin") {
			request.PinNanoseconds = new(int64(pinDuration))
		}
		result, err := processInputList(command, request, siteName)
		if err != nil {
			return err
		}
		return printTreeReport(command, result.GetProgress(), result.Unresolved)
	}
	acceptInputList(command)
	command.Flags().StringVar(&siteName, "site", "", "the destination `SITE` (default: the mount's)")
	command.Flags().Var(&pinDuration, "pin", "for this `DURATION`, keep the tree cached and fetch its new versions; 0 ends a pin")
	return command
}

func isFramePattern(localPath string) bool {
	_, err := os.Lstat(localPath)
	return err != nil && inputs.IsPattern(path.Base(localPath))
}

// findOptionalSite returns zero for an empty name.
func (c siteClient) findOptionalSite(name string) (uint32, error) {
	if name == "" {
		return 0, nil
	}
	site, err := c.cluster.FindSite(name)
	return uint32(site.ID), err
}

func isMissingPath(err error) bool {
	return core.IsNotFound(err) || core.GetKind(err) == core.KindNotDirectory
}

func (c siteClient) findExistingAncestor(ctx context.Context, missingPath string) (string, error) {
	for ancestor := path.Dir(missingPath); ; ancestor = path.Dir(ancestor) {
		if _, err := c.resolveInode(ctx, ancestor); !isMissingPath(err) || ancestor == path.Dir(ancestor) {
			return ancestor, err
		}
	}
}
