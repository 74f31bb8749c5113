package namespace

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A seal is a field of a tree's top directory, whose owner orders its changes. Each owner in the tree refuses
// changes from the time that it has applied the seal. protocol.Engine.ChangeSeal finds out when all have.

// previousSealStates has the states from which a seal can get to each state. getNextSeal has further conditions.
var previousSealStates = map[pb.SealState][]pb.SealState{
	pb.SealState_SEAL_STATE_NONE: {pb.SealState_SEAL_STATE_PENDING, pb.SealState_SEAL_STATE_WITHDRAWN},
	pb.SealState_SEAL_STATE_PENDING: {
		pb.SealState_SEAL_STATE_NONE, pb.SealState_SEAL_STATE_PENDING, pb.SealState_SEAL_STATE_WITHDRAWING, pb.SealState_SEAL_STATE_WITHDRAWN,
	},
	pb.SealState_SEAL_STATE_ACTIVE: {pb.SealState_SEAL_STATE_PENDING},
	pb.SealState_SEAL_STATE_WITHDRAWING: {
		pb.SealState_SEAL_STATE_PENDING, pb.SealState_SEAL_STATE_ACTIVE, pb.SealState_SEAL_STATE_WITHDRAWING, pb.SealState_SEAL_STATE_WITHDRAWN,
	},
	pb.SealState_SEAL_STATE_WITHDRAWN: {pb.SealState_SEAL_STATE_WITHDRAWING},
}

func (n *inode) hasSeal() bool { return n.Seal.GetState() != pb.SealState_SEAL_STATE_NONE }

func (p *planner) planChangeSeal(request *pb.ChangeSeal) error {
	if err := p.requireClusterVersion("sealing a tree", core.ClusterVersion5); err != nil {
		return err
	}
	directory, err := p.requireInode(request.GetDirectory())
	if err != nil {
		return err
	}
	if err := cmp.Or(checkDirectory(directory.id, directory), checkLinked(directory)); err != nil {
		return err
	}
	if directory.isStaged() {
		return newInodeNotFoundError(directory.id)
	}
	if caller := p.getCaller(); !caller.IsOwner(directory.getPermissions()) {
		return core.Errorf(core.KindNotPermitted, "uid %d cannot change the seal of a directory of uid %d", caller.UID, directory.Uid)
	}
	next, err := getNextSeal(cmp.Or(directory.Seal, &pb.Seal{}), request)
	if next != nil {
		next.ChangeTime = p.now
		p.addEffect(&pb.Effect{Inode: directory.id, Change: &pb.Effect_SetSeal{SetSeal: next}})
	}
	return err
}

// getNextSeal returns nil and no error if current is what request asks for.
func getNextSeal(current *pb.Seal, request *pb.ChangeSeal) (*pb.Seal, error) {
	isSealing, isUnsealing := request.State == pb.SealState_SEAL_STATE_PENDING, request.State == pb.SealState_SEAL_STATE_WITHDRAWING
	isRepeated := current.Generation == request.ExpectedGeneration+1 && current.State == request.State
	switch {
	case isRepeated, isSealing && current.State == pb.SealState_SEAL_STATE_ACTIVE, isUnsealing && current.State == pb.SealState_SEAL_STATE_NONE:
		return nil, nil
	case current.Generation != request.ExpectedGeneration:
		return nil, core.Errorf(core.KindConflict, "another command has changed the seal: it has generation %d, expected %d", current.Generation, request.ExpectedGeneration)
	case !slices.Contains(previousSealStates[request.State], current.State):
		return nil, core.Errorf(core.KindInvalid, "a seal cannot change from %v to %v", current.State, request.State)
	}
	next := proto.CloneOf(current)
	next.State, next.Generation = request.State, current.Generation+1
	switch {
	case request.State == pb.SealState_SEAL_STATE_NONE:
		next.CacheTimeoutNanoseconds, next.WasActive = 0, false
	case request.State == pb.SealState_SEAL_STATE_ACTIVE, isSealing && current.WasActive: // Nothing has changed since.
		next.State, next.WasActive = pb.SealState_SEAL_STATE_ACTIVE, true
	case current.State == pb.SealState_SEAL_STATE_NONE:
		next.CacheTimeoutNanoseconds = request.CacheTimeoutNanoseconds
		if err := core.CheckSealCacheTimeout(time.Duration(request.CacheTimeoutNanoseconds)); err != nil {
			return nil, err
		}
	}
	return next, nil
}

func (t *transaction) setSeal(directory *inode, seal *pb.Seal) {
	directory.Seal = seal
	t.result.ChangedDirectories = append(t.result.ChangedDirectories, core.InodeID(directory.id))
	if settings := t.loadSettings(); !settings.HasSeals {
		settings.HasSeals = true
		t.writeSettings()
	}
}

// findSealedAncestor returns the nearest directory at or above directory that has a seal, or nil. A staged tree is in none.
func (v *View) findSealedAncestor(directory *inode) *inode {
	for depth := 0; directory.isLinked() && !directory.isStaged() && v.err == nil && depth < maxAncestorCount; depth++ {
		if directory.hasSeal() {
			return directory
		}
		if directory.id == rootInode {
			break
		}
		directory = v.loadDirectory(directory.Parent)
	}
	return nil
}

// findSealedTree returns the top directory of a sealed tree that has any name of node, or nil. node may be nil.
func (v *View) findSealedTree(node *inode) *inode {
	if !node.isLinked() || node.isDirectory() {
		return v.findSealedAncestor(node)
	}
	for _, link := range v.listLinks(node, core.MaxLinkCount) {
		if top := v.findSealedAncestor(v.loadDirectory(link.Parent)); top != nil {
			return top
		}
	}
	return nil
}

// GetSealedTree returns the top directory of a sealed tree that has any name of an inode, or nil.
func (v *View) GetSealedTree(id core.InodeID) (*pb.Inode, error) {
	return readFromInode(v, id, func(node *inode) *pb.Inode {
		if top := v.findSealedTree(node); top != nil {
			return &pb.Inode{Id: top.id, Type: top.Type, Seal: top.Seal}
		}
		return nil
	})
}

// checkSeals refuses a client's record that would change a sealed tree. The names of its top directory, and those
// that its files have elsewhere, may change.
func (p *planner) checkSeals() error {
	if !p.loadSettings().HasSeals {
		return nil
	}
	var checkedID uint64
	for _, effect := range p.record.Effects {
		if id := p.getSealSubject(effect); id != 0 && id != checkedID {
			if p.findSealedTree(p.findInode(id)) != nil {
				return core.Errorf(core.KindReadOnly, "inode %d is in a sealed tree", id)
			}
			checkedID = id
		}
	}
	return nil
}

// getSealSubject returns the inode that must not be in a sealed tree for effect, or zero.
func (p *planner) getSealSubject(effect *pb.Effect) uint64 {
	switch change := effect.GetChange().(type) {
	case *pb.Effect_AddLink:
		return change.AddLink.GetParent()
	case *pb.Effect_RemoveLink:
		return change.RemoveLink.GetParent()
	case *pb.Effect_SetStaging:
		return change.SetStaging.GetLink().GetParent()
	case *pb.Effect_SetReservation:
		if change.SetReservation.GetReserved() {
			return change.SetReservation.GetLink().GetParent()
		}
	case *pb.Effect_AddVersion, *pb.Effect_SetAttributes, *pb.Effect_Delete:
		return effect.GetInode()
	}
	return 0
}

// CountListedSectors sets Version.omitted_sector_count in entries that were listed with DetailAttributes.
func (v *View) CountListedSectors(entries []*pb.DirectoryEntry) error {
	for _, entry := range entries {
		if version := entry.GetInode().GetVersion(); version.GetSize() > 0 {
			version.OmittedSectorCount = v.countSectors(v.loadInode(entry.Inode.Id))
		}
	}
	return v.err
}
