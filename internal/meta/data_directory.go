package meta

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const (
	servingPollInterval = 200 * time.Millisecond
	divergedPrefix      = "group.diverged-"
)

// Run runs the meta node of endpoint until ctx ends.
func Run(ctx context.Context, endpoint *transport.Endpoint, options Options) error {
	node, err := endpoint.GetNode()
	if err != nil {
		return err
	}
	// The node with the latest Raft term recovers a group, so one foreign directory could replace all the others.
	storedID, err := os.ReadFile(getClusterIDPath(node))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && string(storedID) != hex.EncodeToString(endpoint.GetClusterID()) {
		return serveRefusal(ctx, endpoint, core.Errorf(core.KindUnavailable,
			"the data directory of %s belongs to another cluster: correct it; if only the certificate authority was replaced, delete %s", node.Name, getClusterIDPath(node)))
	}
	limitMemory(node)
	s, err := openServer(endpoint, options)
	if err != nil {
		return err
	}
	err = s.runUntilStopped(ctx)
	if !consensus.IsDiverged(err) {
		return err
	}
	isRestored := options.Restored && s.replicator.HasLossConsent() // The flag does not cover a later recovery.
	if refusal := s.checkStateReplaceable(ctx, isRestored); refusal != nil {
		return core.Errorf(core.KindCorrupt, "%w; it keeps them, because %v; check the data directories of the other meta nodes, "+
			"and if those are the right ones, move this node's data directory away and start it again", err, refusal)
	}
	newPath := filepath.Join(node.DataDirectory, fmt.Sprint(divergedPrefix, time.Now().Unix()))
	slog.Warn("the site was recovered without some entries of this node, which moves them away and copies the site's state", "moved_to", newPath)
	if err := os.Rename(GetRaftDirectory(node), newPath); err != nil {
		return err
	}
	s, err = openServer(endpoint, Options{Restored: isRestored})
	if err != nil {
		return err
	}
	return s.runUntilStopped(ctx)
}

// runUntilStopped is runServer that outlasts ctx by Replicator.SuspendTail, which needs this node's vote.
func (s *server) runUntilStopped(ctx context.Context) error {
	serverContext, stopServer := context.WithCancel(context.WithoutCancel(ctx))
	var suspension sync.WaitGroup
	defer suspension.Wait()
	defer stopServer()
	suspension.Go(func() {
		select {
		case <-ctx.Done():
			s.replicator.SuspendTail(serverContext)
			stopServer()
		case <-serverContext.Done():
		}
	})
	return s.runServer(serverContext)
}

func getClusterIDPath(node config.Node) string {
	return filepath.Join(GetRaftDirectory(node), "cluster-id")
}

// serveRefusal answers every call with refusal until ctx ends, so that `shotfs status` shows it.
func serveRefusal(ctx context.Context, endpoint *transport.Endpoint, refusal error) error {
	slog.Error("the node does not serve", "reason", refusal)
	handler := grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return refusal })
	return endpoint.Serve(ctx, endpoint.NewServer(buildAccessRules(placement.AccessRules), handler))
}

// checkStateReplaceable fails if this diverged node may have the only copy of acknowledged saves.
func (s *server) checkStateReplaceable(ctx context.Context, isRestored bool) error {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	client := metaclient.New(s.endpoint, s.node.Site, metaclient.Options{})
	defer client.Close()
	status, err := client.GetLeaderStatus(ctx)
	switch own := s.state.summary.Load(); {
	case err != nil:
		return fmt.Errorf("the leader has not answered: %w", err)
	case !own.SharesStreamID(status.GetStreamIds()):
		return errors.New("the group may have another namespace")
	case isRestored:
	case status.GetServingRefusal() != "":
		return errors.New("the group does not serve")
	case own.MayHaveUnreplicatedSaves:
		return errors.New("they may include saves that no other site has")
	}
	return nil
}

// storeClusterID marks the directory as this cluster's, once the stamps let its namespace serve.
func (s *server) storeClusterID(ctx context.Context) {
	for s.getClusterVersion() < core.ClusterVersion4 || s.stamps.CheckServing() != nil {
		if core.SleepUntilTick(ctx, servingPollInterval) != nil {
			return
		}
	}
	content := hex.AppendEncode(nil, s.endpoint.GetClusterID())
	if err := renameio.WriteFile(getClusterIDPath(s.node), content, 0o600, renameio.WithTempDir(GetRaftDirectory(s.node))); err != nil {
		slog.Warn("cannot store the cluster ID", "error", err)
	}
}

// removeDivergedDirectories waits until the site serves, and so has given up their entries. No residency rule would reach their inline bytes.
func (s *server) removeDivergedDirectories(ctx context.Context) {
	entries, err := os.ReadDir(s.node.DataDirectory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), divergedPrefix) {
			continue
		}
		for s.readAfterBarrier(ctx, func(*namespace.View, uint64) error { return nil }) != nil {
			if core.SleepUntilTick(ctx, servingPollInterval) != nil {
				return
			}
		}
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.node.DataDirectory, entry.Name())))
	}
	if err != nil {
		slog.Error("cannot remove the diverged Raft directories", "data_directory", s.node.DataDirectory, "error", err)
	}
}
