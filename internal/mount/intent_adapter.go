package mount

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file connects package intent to the node table. intent_filter.go passes it the requests.

func (fs *fileSystem) newIntentTable() *intent.Table {
	return intent.NewTable(intent.Options{
		Lock: &fs.mutex, Nodes: intentNodes{fs}, Callers: intentCallers{fs},
		MountName: path.Base(fs.mountPoint), CallTimeout: retryTimeout, MaxRequestDelay: displacementDuration,
	})
}

// getIntentDirectory returns nil unless n, which may be nil, is a directory.
func (n *node) getIntentDirectory() *intent.Directory {
	if n == nil || n.directory == nil {
		return nil
	}
	return n.directory.intents
}

// intentNode implements intent.DirectoryNode.
type intentNode node

func (n *intentNode) GetID() uint64 { return n.id }

func (n *intentNode) GetAttributes() *pb.Inode { return (*node)(n).getAttributes() }

func (n *intentNode) GetName() string { return n.name }

func (n *intentNode) HasSubdirectory(name string) bool { return n.directory.children[name] != nil }

// intentNodes implements intent.Nodes.
type intentNodes struct{ fs *fileSystem }

func (t intentNodes) FindLocked(id uint64) intent.Node {
	if n := t.fs.nodes[id]; n != nil {
		return (*intentNode)(n)
	}
	return nil
}

func (t intentNodes) RetainLocked(id uint64) { t.fs.nodes[id].lookupCount++ }

func (t intentNodes) ForgetLocked(id uint64) { t.fs.forgetNodeLocked(id, 1) }

func (t intentNodes) InvalidateAttributes(id uint64) { t.fs.server.InodeNotify(id, -1, 0) }

// intentCallers implements intent.Callers.
type intentCallers struct{ fs *fileSystem }

func (c intentCallers) WithCaller(thread uint32) (context.Context, context.CancelFunc) {
	return c.fs.withCaller(thread)
}

func (c intentCallers) IsRetryingLocked(thread uint32) bool {
	return c.fs.retriesByThread[thread] != nil
}

func (c intentCallers) EndRetryLocked(thread uint32) { c.fs.endRetryLocked(thread) }

// earlyResolver implements intent.Resolver.
type earlyResolver struct {
	fs     *fileSystem
	parent *node
}

func (r earlyResolver) IsDelegated(thread uint32, call proc.Call) bool {
	return r.fs.readsDelegatedFile(thread, call, r.parent)
}

func (r earlyResolver) ResolveNames(thread uint32, names []string, resolved *intent.Resolved) error {
	if !r.copyWalkSteps(thread, names, resolved) {
		if err := r.passBarrier(thread, names, resolved); err != nil {
			return err
		}
	}
	r.fs.runLocked(func() { r.fs.directoryLookups.takeLookup(thread, r.parent) })
	return nil
}

// copyWalkSteps reports whether an earlier request of the call has resolved names.
func (r earlyResolver) copyWalkSteps(thread uint32, names []string, resolved *intent.Resolved) bool {
	for _, name := range names {
		w := r.fs.findWalk(thread, walkRequest{r.parent, name})
		step := r.fs.takeStep(w, walkRequest{r.parent, name})
		if step == nil {
			return false
		}
		resolved.StartTime, resolved.Resolution, resolved.Steps = w.startTime, w.resolution, append(resolved.Steps, step.Step)
	}
	return true
}

func (r earlyResolver) passBarrier(thread uint32, names []string, resolved *intent.Resolved) error {
	var grants attributeGrants
	r.fs.runLocked(func() { grants = r.fs.acquireAttributeGrantsLocked(r.parent) })
	ctx, cancel := r.fs.withCaller(thread)
	defer cancel()
	resolution, err := r.fs.client.ResolvePaths(ctx, r.parent.inode, slices.Collect(slices.Chunk(names, 1)))
	if err != nil {
		return err
	}
	resolved.Resolution, resolved.Steps = resolution, resolution.Steps
	r.fs.runLocked(func() {
		r.fs.storeEntryIfNewerLocked(r.parent, resolution.Directory)
		r.parent.setAttributeGrants(grants)
	})
	return nil
}

// findEarlyStep must see every LOOKUP that needs an entry. resolution is nil if there is no answer.
func (fs *fileSystem) findEarlyStep(request *entryRequest) (resolution *fsclient.Resolution, step fsclient.Step) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	parent := request.parent.directory
	resolved := fs.intents.TakeEarlyStepLocked(request.thread, parent.intents, request.name, parent.attributesCachedUntil)
	if len(resolved.Steps) == 0 {
		return nil, step
	}
	step = resolved.Steps[0]
	// A repeated open has no retry left for a version that is too old to pin, and a directory's node records the order of its moves.
	isTooOld := time.Since(resolved.StartTime) > cacheTimeout && fs.retriesByThread[request.thread] != nil
	if step.Committed != nil && (isTooOld || core.IsDirectory(step.Committed.Inode)) || parent.children[request.name] != nil {
		return nil, step
	}
	resolvedRequests.Inc()
	return resolved.Resolution, step
}
