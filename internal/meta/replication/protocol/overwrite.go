package protocol

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The base version of an overwrite has one purpose: a delayed send must not replace a save that began after its
// caller had given up. By that condition alone, a file would accept one distant overwrite per round trip.
//
// A base version also shows that the caller was still waiting after that version's commit. A save that the owner had
// refused before that commit is therefore no later save, and the owner moves the overwrite's base past its version.

// overwriteState is what this leader knows of the versions of one contended name. The zero value permits no new base.
type overwriteState struct {
	inode uint64
	// bases are consecutive versions, up to the current one. The saves of all later ones began before each was committed.
	bases []*pb.Version
	// refusalNumbers has, by version ID, the file's version number at some time after the first refusal of that save.
	refusalNumbers map[uint64]uint64
}

// addVersion takes in the present state of the name. current may be nil.
func (s *overwriteState) addVersion(current *pb.Inode) {
	version := current.GetVersion()
	if version == nil || current.GetId() != s.inode {
		*s = overwriteState{inode: current.GetId()}
	}
	if version == nil || s.getCurrentVersion().GetId() == version.GetId() {
		return
	}
	refusalNumber, wasRefused := s.refusalNumbers[version.GetId()]
	delete(s.refusalNumbers, version.GetId())
	isSuccessor := version.GetNumber() == s.getCurrentVersion().GetNumber()+1
	s.bases = slices.DeleteFunc(s.bases, func(base *pb.Version) bool { return !wasRefused || !isSuccessor || base.GetNumber() <= refusalNumber })
	s.bases = append(s.bases, &pb.Version{Id: version.GetId(), Number: version.GetNumber()})
}

// addRefusal requires a call of addVersion since the refusal of commit.
func (s *overwriteState) addRefusal(commit *pb.CommitFile) {
	id := commit.GetVersion().GetId()
	if _, isKnown := s.refusalNumbers[id]; isKnown || len(s.bases) == 0 {
		return
	}
	if s.refusalNumbers == nil {
		s.refusalNumbers = map[uint64]uint64{}
	}
	s.refusalNumbers[id] = s.getCurrentVersion().GetNumber()
}

func (s *overwriteState) getCurrentVersion() *pb.Version {
	if len(s.bases) == 0 {
		return nil
	}
	return s.bases[len(s.bases)-1]
}

func (s *overwriteState) hasBase(commit *pb.CommitFile) bool {
	return slices.ContainsFunc(s.bases, func(base *pb.Version) bool { return base.GetId() == commit.GetBaseVersionId() })
}

// isOutdated reports whether commit is an overwrite that will be refused, however long it waits.
func (s *overwriteState) isOutdated(commit *pb.CommitFile) bool {
	return commit.GetReplacesConcurrentSaves() && len(s.bases) > 0 && !s.hasBase(commit)
}

// rebaseOverwrite returns mutation, or a copy whose base is the current version. The commit remains conditional.
func (s *overwriteState) rebaseOverwrite(mutation *pb.Mutation) *pb.Mutation {
	commit, currentID := mutation.GetCommitFile(), s.getCurrentVersion().GetId()
	if !commit.GetReplacesConcurrentSaves() || commit.GetBaseVersionId() == currentID || !s.hasBase(commit) {
		return mutation
	}
	rebased := proto.CloneOf(mutation)
	rebased.GetCommitFile().BaseVersionId = currentID
	return rebased
}

// readOverwriteState updates the state of name. It returns the zero value unless name has turns.
func (e *Engine) readOverwriteState(name entryName) *overwriteState {
	if len(e.turns[name]) == 0 {
		return &overwriteState{}
	}
	if e.overwrites[name] == nil {
		e.overwrites[name] = &overwriteState{}
	}
	current, _ := namespace.ReadView(e.Environment.View, func(view *namespace.View) (*pb.Inode, error) { // An error only resets the state.
		return view.Lookup(core.InodeID(name.parent), []byte(name.name), false)
	})
	e.overwrites[name].addVersion(current)
	return e.overwrites[name]
}
