package control

import (
	"cmp"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// StagedTree is the private directory of one `shotfs stage`.
type StagedTree interface {
	// Commit makes the tree durable and visible, and counts its progress in statistics.
	Commit(ctx context.Context, statistics *treecopy.Statistics) error
	// Close ends the tree, and discards it unless it was committed.
	Close()
}

// stageRun is a StagedTree until its commit starts. It has a command slot.
type stageRun struct {
	tree      StagedTree
	directory Directory
}

func (s *Session) startStage(ctx context.Context, caller fuse.Caller, request *pb.MountRequest) error {
	if err := cmp.Or(s.options.Endpoint.Identity().CheckWritable(), s.checkCallerMount(caller)); err != nil {
		return err
	}
	if s.stage != nil || s.job != nil {
		return core.Errorf(core.KindInvalid, "this descriptor of directory %d already has a job", s.directory.GetInode())
	}
	if err := s.acquireCommandSlot(); err != nil {
		return err
	}
	tree, err := s.options.StartStage(ctx, caller, getChildLink(s.directory, string(request.GetName())), request.GetUmask())
	if err != nil {
		s.releaseCommandSlot()
		return err
	}
	s.stage = &stageRun{tree, s.directory}
	return nil
}

// commitStage hands the staged tree to a job, which POLL_JOB follows.
func (s *Session) commitStage(caller fuse.Caller) error {
	run := s.stage
	if run == nil || s.job != nil {
		return core.Errorf(core.KindInvalid, "this descriptor has no staged tree to commit")
	}
	ctx, cancel := context.WithCancel(s.options.Mount.WithLockCheck(caller.Pid))
	job := &treeJob{cancel: cancel, done: make(chan struct{})}
	s.stage, s.job = nil, job
	go func() {
		defer close(job.done)
		job.err = run.tree.Commit(ctx, &job.session.Statistics)
		s.endStage(run)
	}()
	return nil
}

// takeStage returns nil unless the session has a staged tree whose commit has not started.
func (s *Session) takeStage() (run *stageRun) {
	run, s.stage = s.stage, nil
	return run
}

// endStage accepts nil. It takes the kernel's lock of the parent directory.
func (s *Server) endStage(run *stageRun) {
	if run != nil {
		run.directory.ExpireAttributes()
		run.tree.Close()
		s.releaseCommandSlot()
	}
}
