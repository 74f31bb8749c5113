package placement

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// viewPollInterval is the wait for View to show a command that Observe has reported.
const viewPollInterval = time.Millisecond

// maxLoadedChunkCount keeps a batch of very large files from being read, and read again, together.
const maxLoadedChunkCount = 1024

// ignoreNotFound is for inodes that may have expired since they were listed.
func ignoreNotFound(err error) error {
	if core.IsNotFound(err) {
		return nil
	}
	return err
}

// siteState is the slowly changing part of the namespace.
type siteState struct {
	document   *pb.PolicyDocument
	policy     *policy.Policy
	sites      []*pb.SiteInfo
	locations  core.LocationSet
	nodeStates map[string]pb.NodeState
	vector     core.Vector

	clusterVersion core.ClusterVersion
	isOffline      bool
}

// readState fails with errNotRunning while the site's namespace is absent or may be outdated.
func (s *Service) readState() (*siteState, error) {
	return namespace.ReadView(s.options.View, func(view *namespace.View) (*siteState, error) {
		status, statusErr := view.GetStatus()
		state, stateErr := view.GetSiteState()
		rules, policyErr := view.GetPolicy()
		if err := cmp.Or(statusErr, stateErr, policyErr); err != nil || !status.Bootstrapped || status.Recovering {
			return nil, cmp.Or(err, errNotRunning)
		}
		return &siteState{
			document: state.GetPolicy(), policy: rules, sites: state.GetSites(), nodeStates: state.GetNodeStates(), vector: status.Vector,
			clusterVersion: state.GetClusterVersion(), isOffline: state.GetOffline(),
			locations: policy.GetAvailableLocations(state.GetSites(), s.options.Endpoint.Config().Bucket != nil),
		}, nil
	})
}

// waitUntilApplied returns once isSufficient is true of the vector that View shows.
func (s *Service) waitUntilApplied(ctx context.Context, isSufficient func(core.Vector) bool) error {
	for {
		applied := s.recordsApplied.Next()
		vector, err := namespace.ReadView(s.options.View, (*namespace.View).GetVector)
		if err != nil || isSufficient(vector) {
			return err
		}
		var poll <-chan time.Time
		if observed := s.observedVector.Load(); observed != nil && !vector.Covers(*observed) {
			poll = time.After(viewPollInterval)
		}
		select {
		case <-applied:
		case <-poll:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Service) readLocalValue(key string, message proto.Message) error {
	return s.options.View(func(view *namespace.View) error {
		value, err := view.GetLocalValue(key)
		return cmp.Or(err, proto.Unmarshal(value, message))
	})
}

func (s *Service) listLocalValues(prefix, afterKey string, limit int) ([]namespace.LocalValue, error) {
	return namespace.ReadView(s.options.View, func(view *namespace.View) ([]namespace.LocalValue, error) {
		return view.ListLocalValues(prefix, afterKey, limit)
	})
}

// resolvePath returns zero if nothing has the absolute path.
func (s *Service) resolvePath(path string) (core.InodeID, error) {
	return namespace.ReadView(s.options.View, func(view *namespace.View) (core.InodeID, error) {
		id := core.RootInode
		for _, name := range core.SplitPath(path) {
			inode, err := view.Lookup(id, []byte(name), false)
			if core.GetKind(err) == core.KindNotDirectory {
				return 0, nil
			}
			if err != nil {
				return 0, ignoreNotFound(err)
			}
			id = core.InodeID(inode.GetId())
		}
		return id, nil
	})
}

// loadFile returns nil if the inode does not exist.
func (s *Service) loadFile(id core.InodeID) (*file, error) {
	files, err := s.loadFiles([]core.InodeID{id})
	if err != nil {
		return nil, err
	}
	return files[0], nil
}

// loadFiles is loadFile for a prefix of ids, which ends with the file that reaches maxLoadedChunkCount.
func (s *Service) loadFiles(ids []core.InodeID) ([]*file, error) {
	return namespace.ReadView(s.options.View, func(view *namespace.View) (files []*file, err error) {
		reader, err := newFileReader(view, nil)
		view.PreloadInodes(ids)
		for chunkCount := 0; err == nil && len(files) < len(ids) && chunkCount < maxLoadedChunkCount; {
			var f *file
			f, err = reader.readFile(ids[len(files)])
			if f != nil {
				chunkCount += len(f.current.GetChunks()) + len(f.retained)
			}
			files = append(files, f)
		}
		return files, err
	})
}

// fileReader builds files from one snapshot, policy and time.
type fileReader struct {
	view   *namespace.View
	policy *policy.Policy
	now    int64
}

// newFileReader uses the active policy unless rules is given.
func newFileReader(view *namespace.View, rules *policy.Policy) (fileReader, error) {
	active, err := view.GetPolicy()
	return fileReader{view: view, policy: cmp.Or(rules, active), now: time.Now().UnixNano()}, err
}

// readFile returns nil if the inode does not exist.
func (r fileReader) readFile(id core.InodeID) (*file, error) {
	inode, err := r.view.GetInode(id, true)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	path, pathErr := r.view.GetPresentPath(id)
	objective, err := r.view.EvaluateRules(r.policy, id, r.now)
	if err := cmp.Or(pathErr, err); err != nil {
		return nil, err
	}
	f := &file{inode: inode, path: path, objective: objective}
	return f, r.attachChunks(f)
}

// attachChunks completes a file whose inode was read with its chunks.
func (r fileReader) attachChunks(f *file) (err error) {
	f.current, f.readTime = f.inode.GetVersion(), r.now
	if f.current.GetNumber() > 1 {
		_, f.retained, err = r.view.ListChunks(core.InodeID(f.inode.GetId()))
	}
	if f.inode.GetLinkCount() == 0 {
		f.current, f.retained = nil, append(f.retained, f.current.GetChunks()...)
	}
	return err
}
