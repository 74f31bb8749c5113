package mount

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// The kernel walks a path with one or two requests for each name, but a barrier that began after a
// system call did is good for all of that call. So the first request that needs one, the anchor, reads
// the call's paths from /proc and resolves the rest of them. The later requests take their steps from that.
//
// A step must never answer a later call, and no request says which call it belongs to. So:
//   - The thread's registers and paths must be unchanged, which leaves only a repetition of the call.
//   - A step answers once, so a repetition finds none unless the walk before it ended early.
//   - A repetition sends the anchor again, which ends the walk. If the kernel may have cached the anchor's reply, no step is used.

// walk is the resolved paths of one system call.
type walk struct {
	thread     uint32
	call       proc.Call
	anchor     walkRequest
	startTime  time.Time
	epoch      uint64 // The directory epoch that resolution covers.
	resolution *fsclient.Resolution
	steps      []walkStep
}

// walkRequest is a LOOKUP or, with an empty name, a GETATTR.
type walkRequest struct {
	directory *node
	name      string
}

type walkStep struct {
	fsclient.Step
	knownDirectory
	isLookupAnswered, isGetAttrAnswered bool
}

// knownDirectory is the node, if any, that had a name before a barrier, with its grants at that time.
type knownDirectory struct {
	expected        *node
	attributeGrants attributeGrants
}

// walkTable is indexed by thread. A collision costs a barrier.
type walkTable [256]*walk

func (t *walkTable) getSlot(thread uint32) **walk { return &t[int(thread)%len(t)] }

func (w *walk) mayAnchorBeCached() bool {
	if w.anchor.name == "" {
		return w.anchor.directory.directory.attributesCachedUntil.After(w.startTime)
	}
	return w.anchor.directory.directory.childrenCachedUntil.After(w.startTime)
}

// findStep returns the step that can answer request, or nil.
func (w *walk) findStep(request walkRequest) *walkStep {
	index := slices.IndexFunc(w.steps, func(step walkStep) bool {
		if request.name == "" {
			return !step.isGetAttrAnswered && step.expected == request.directory
		}
		return !step.isLookupAnswered && step.Link == request.directory.getChildLink(request.name)
	})
	if index < 0 {
		return nil
	}
	return &w.steps[index]
}

// findWalk must see every LOOKUP, and every GETATTR of a directory. It returns the walk that request may continue, or nil.
func (fs *fileSystem) findWalk(thread uint32, request walkRequest) *walk {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	slot := fs.walks.getSlot(thread)
	switch w := *slot; {
	case w == nil || w.thread != thread:
	case w.anchor == request || w.mayAnchorBeCached() || time.Since(w.startTime) > cacheTimeout || fs.client.HasMutatedSince(w.resolution):
		*slot = nil
	case w.findStep(request) != nil:
		return w
	}
	return nil
}

// takeStep takes the result of findWalk. It returns nil unless request belongs to the call of w.
func (fs *fileSystem) takeStep(w *walk, request walkRequest) *walkStep {
	if w == nil || proc.ReadCall(w.thread) != w.call {
		return nil
	}
	resolvedRequests.Inc()
	return fs.consumeStep(w, request)
}

func (fs *fileSystem) consumeStep(w *walk, request walkRequest) *walkStep {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	step := w.findStep(request)
	if step != nil {
		// The kernel looks a file up twice if its node has changed. A rename acts on names, whatever nodes they had.
		isReusable := w.call.Operation == proc.NameRename && step.Committed != nil && !core.IsDirectory(step.Committed.Inode)
		step.isGetAttrAnswered, step.isLookupAnswered = true, request.name != "" && !isReusable
	}
	return step
}

// resolveLookup continues or starts a walk, and completes request from its step. That is nil if there is no walk.
func (fs *fileSystem) resolveLookup(request *entryRequest) (w *walk, step *walkStep, err error) {
	lookup := walkRequest{request.parent, request.name}
	w, step = request.walk, fs.takeStep(request.walk, lookup)
	if step == nil {
		w, err = fs.startWalk(request.thread, lookup)
		if w == nil {
			return nil, nil, err
		}
		step = fs.consumeStep(w, lookup)
	}
	if step != nil {
		request.epoch, request.knownDirectory, request.grant, request.callKind = w.epoch, step.knownDirectory, step.attributeGrants.name, proc.CallStat
		if step.IsLast {
			request.callKind = w.call.Kind
		}
	}
	return w, step, nil
}

// startWalk passes a barrier for anchor and the rest of its call. It returns nil, and no error,
// if the caller must pass its own: no further name is known, or the directory was removed.
func (fs *fileSystem) startWalk(thread uint32, anchor walkRequest) (*walk, error) {
	w := &walk{thread: thread, anchor: anchor, startTime: time.Now(), call: proc.ReadCall(thread), epoch: fs.directoryEpoch.Load()}
	fs.intents.RecordRenameStart(thread, w.call)
	var paths [][]string
	var grants attributeGrants
	var known map[fsclient.Link]knownDirectory
	fs.runLocked(func() {
		paths = listRemainingPaths(w.call.Paths, fs.listLocalNamesLocked(anchor.directory), anchor.name)
		if len(paths) > 0 {
			grants, known = fs.acquireAttributeGrantsLocked(anchor.directory), fs.acquirePathGrantsLocked(anchor.directory, paths)
		}
	})
	if len(paths) == 0 {
		return nil, nil
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	resolution, err := fs.client.ResolvePaths(ctx, anchor.directory.inode, paths)
	if core.IsNotFound(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	// The first barrier of an idle mount reports many changes, which its answers include.
	if epoch := fs.directoryEpoch.Load(); fs.client.Meta().GetDirectoryChangeIndex() <= resolution.Directory.Index() {
		w.epoch = epoch
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	w.resolution, *fs.walks.getSlot(thread) = resolution, w
	fs.storeEntryIfNewerLocked(anchor.directory, resolution.Directory)
	anchor.directory.setAttributeGrants(grants)
	for _, step := range resolution.Steps {
		w.steps = append(w.steps, walkStep{Step: step, knownDirectory: fs.confirmDirectoryLocked(known[step.Link], step, w.epoch)})
	}
	return w, nil
}

// listLocalNamesLocked returns the components of the path of n on this machine.
func (fs *fileSystem) listLocalNamesLocked(n *node) (names []string) {
	for ancestor := range n.walkToRoot() {
		if ancestor.parent != nil {
			names = append(names, ancestor.name)
		}
	}
	slices.Reverse(names)
	return append(core.SplitPath(fs.mountPoint), names...)
}

func (fs *fileSystem) acquirePathGrantsLocked(start *node, paths [][]string) map[fsclient.Link]knownDirectory {
	known := map[fsclient.Link]knownDirectory{}
	for _, names := range paths {
		parent := start
		for _, name := range names {
			child := parent.directory.children[name]
			if child == nil {
				break
			}
			known[parent.getChildLink(name)] = knownDirectory{child, fs.acquireAttributeGrantsLocked(child)}
			parent = child
		}
	}
	return known
}

// confirmDirectoryLocked updates a directory that step found under its known name, because the
// kernel may have cached that entry and send no LOOKUP. Otherwise it returns the zero value.
func (fs *fileSystem) confirmDirectoryLocked(known knownDirectory, step fsclient.Step, epoch uint64) knownDirectory {
	n := known.expected
	if n == nil || step.Committed == nil || step.Committed.ID() != n.inode || n.parent == nil || n.parent.getChildLink(n.name) != step.Link {
		return knownDirectory{}
	}
	fs.storeEntryIfNewerLocked(n, step.Committed)
	n.setAttributeGrants(known.attributeGrants)
	fs.setGrantLocked(n, known.attributeGrants.name)
	n.directory.verifiedEpoch = epoch
	return known
}
