package meta

import (
	"cmp"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// operationClass says who may request a mutation.
type operationClass int

const (
	classInternal       operationClass = iota // Only this process's background tasks.
	classAdministrative                       // Administrators; recorded in the audit log.
	classWrite                                // Clients that may write.
	classRead                                 // All clients.
)

// operationInfo is what authorization and admission need to know of a mutation.
type operationInfo struct {
	name  string
	class operationClass
	// inodes are the existing inodes that a client's mutation addresses. The first is its flow for admission.
	inodes []uint64
}

func describeOperation(mutation *pb.Mutation) operationInfo {
	operation := operationInfo{name: "unknown"}
	message := mutation.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")); field != nil {
		operation.name = string(field.Name())
	}
	operation.class, operation.inodes = classifyOperation(mutation)
	return operation
}

// classifyOperation treats an operation that it does not list as internal, so a new one is refused by default.
func classifyOperation(mutation *pb.Mutation) (operationClass, []uint64) {
	switch operation := mutation.GetOperation().(type) {
	case *pb.Mutation_CommitFile:
		if link := operation.CommitFile.GetLink(); link != nil {
			return classWrite, []uint64{link.GetParent()}
		}
		return classWrite, []uint64{operation.CommitFile.GetInode()}
	case *pb.Mutation_CreateInode:
		return classWrite, []uint64{operation.CreateInode.GetLink().GetParent()}
	case *pb.Mutation_StartTree:
		return classWrite, []uint64{operation.StartTree.GetLink().GetParent()}
	case *pb.Mutation_CreateEntries:
		return classWrite, core.ListAddressedInodes(operation.CreateEntries)
	case *pb.Mutation_PublishTree:
		return classWrite, []uint64{operation.PublishTree.GetTree().GetLink().GetParent()}
	case *pb.Mutation_AbandonTree:
		return classWrite, []uint64{operation.AbandonTree.GetLink().GetParent()}
	case *pb.Mutation_ReserveName:
		return classWrite, []uint64{operation.ReserveName.GetLink().GetParent()}
	case *pb.Mutation_RemoveEntry:
		return classWrite, []uint64{operation.RemoveEntry.GetLink().GetParent()}
	case *pb.Mutation_RenameEntry:
		return classWrite, []uint64{operation.RenameEntry.GetDestination().GetParent(), operation.RenameEntry.GetSource().GetParent()}
	case *pb.Mutation_LinkEntry:
		return classWrite, []uint64{operation.LinkEntry.GetLink().GetParent(), operation.LinkEntry.GetInode()}
	case *pb.Mutation_SetAttributes:
		return classWrite, []uint64{operation.SetAttributes.GetInode()}
	case *pb.Mutation_RestoreVersion:
		return classWrite, []uint64{operation.RestoreVersion.GetInode()}
	case *pb.Mutation_RestoreEntry:
		return classWrite, []uint64{operation.RestoreEntry.GetLink().GetParent(), operation.RestoreEntry.GetInode()}
	case *pb.Mutation_RevertEntry:
		link, source := operation.RevertEntry.GetLink(), operation.RevertEntry.GetSource()
		return classWrite, []uint64{link.GetParent(), cmp.Or(source, link).GetParent(), operation.RevertEntry.GetInode()}
	case *pb.Mutation_CreateSnapshot:
		return classWrite, []uint64{operation.CreateSnapshot.GetDirectory()}
	case *pb.Mutation_DeleteSnapshot:
		return classWrite, []uint64{operation.DeleteSnapshot.GetDirectory()}
	case *pb.Mutation_ChangeSeal:
		if state := operation.ChangeSeal.GetState(); state == pb.SealState_SEAL_STATE_ACTIVE || state == pb.SealState_SEAL_STATE_WITHDRAWN {
			return classInternal, nil
		}
		return classWrite, []uint64{operation.ChangeSeal.GetDirectory()}
	case *pb.Mutation_SetLock:
		if operation.SetLock.GetLock().GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE && !operation.SetLock.GetTest() {
			return classWrite, []uint64{operation.SetLock.GetInode()}
		}
		return classRead, []uint64{operation.SetLock.GetInode()}
	case *pb.Mutation_PurgeVersions:
		return classWrite, nil // checkMutation checks its inodes, which may be deleted or expired.
	case *pb.Mutation_SetQuota:
		return classAdministrative, nil
	case *pb.Mutation_Flush, *pb.Mutation_GrantLease, *pb.Mutation_EndLease:
		return classRead, nil
	case *pb.Mutation_ApplyPolicy, *pb.Mutation_SetOwner, *pb.Mutation_SetNodeState, *pb.Mutation_AddSite, *pb.Mutation_RetireSite, *pb.Mutation_BeginOfflineMode:
		return classAdministrative, nil
	default:
		return classInternal, nil
	}
}
