package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() {
	registerCommand(newSealCommand)
	registerCommand(newUnsealCommand)
}

type sealReport struct {
	Path   string `json:"path"`
	Sealed bool   `json:"sealed"`
	// CacheTimeoutSeconds is absent after unseal.
	CacheTimeoutSeconds float64 `json:"cache_timeout_seconds,omitzero"`
}

func newSealCommand() *cobra.Command {
	var cacheTimeout time.Duration
	command := newPathCommand("seal PATH", "Make a tree read-only at every site, so that kernels may cache it", func(command *cobra.Command, client siteClient, directoryPath string) error {
		directory, caller, err := prepareSealChange(command, client, directoryPath)
		if err := cmp.Or(core.CheckSealCacheTimeout(cacheTimeout), err); err != nil {
			return err
		}
		seal, err := client.meta.SealTree(command.Context(), directory, cacheTimeout, caller)
		if err != nil {
			return err
		}
		timeout := core.GetSealCacheTimeout(seal)
		return console.PrintReport(command, sealReport{directoryPath, true, timeout.Seconds()}, func(output io.Writer) {
			fmt.Fprintf(output, "sealed %s, with a cache timeout of %v\n", console.EscapeText(directoryPath), timeout)
		})
	})
	command.Flags().DurationVar(&cacheTimeout, "cache-timeout", core.DefaultSealCacheTimeout, "how long kernels may cache the tree without asking; unseal waits that long")
	return command
}

func newUnsealCommand() *cobra.Command {
	return newPathCommand("unseal PATH", "Make a sealed tree writable again, once no kernel caches it", func(command *cobra.Command, client siteClient, directoryPath string) error {
		directory, caller, err := prepareSealChange(command, client, directoryPath)
		if err != nil {
			return err
		}
		err = client.meta.UnsealTree(command.Context(), directory, caller, func(delay time.Duration) {
			fmt.Fprintf(command.ErrOrStderr(), "waiting %v for the kernels' caches to expire\n", delay.Round(time.Second))
		})
		if err != nil {
			return err
		}
		if err := checkNoSealAbove(command.Context(), client, directory, directoryPath); err != nil {
			return err
		}
		return console.PrintReport(command, sealReport{Path: directoryPath}, func(output io.Writer) { fmt.Fprintln(output, "unsealed", console.EscapeText(directoryPath)) })
	})
}

func prepareSealChange(command *cobra.Command, client siteClient, directoryPath string) (core.InodeID, *pb.Credentials, error) {
	directory, err := resolveSnapshotDirectory(command.Context(), client, directoryPath)
	if err != nil {
		return 0, nil, err
	}
	caller, err := getDirectoryChanger(command, client)
	return directory, caller, err
}

func checkNoSealAbove(ctx context.Context, client siteClient, directory core.InodeID, directoryPath string) error {
	top, err := client.meta.FindSealedTree(ctx, directory)
	if top == nil {
		return err
	}
	topPath := "a directory above it"
	if paths, _ := client.meta.GetPaths(ctx, core.InodeID(top.GetId())); len(paths) > 0 { // It may be outside the certificate's subtree.
		topPath = paths[0]
	}
	return core.Errorf(core.KindReadOnly, "%s is still read-only, because %s is sealed", directoryPath, topPath)
}
