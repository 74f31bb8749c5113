package volume

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// acceptsFragmentStreams reports whether every volume of the cluster serves them.
func (s *server) acceptsFragmentStreams() bool {
	return s.disk.store.HasClusterVersion(core.ClusterVersion5)
}

// serveFragments closes the connection of a caller that may neither save at this site nor copy to it.
func (s *server) serveFragments(ctx context.Context, connection *transport.RawConnection) {
	caller := connection.GetPeerIdentity()
	if caller.Role != config.RoleVolume && (caller.ReadOnly || caller.Site != s.node.Site && caller.Role != config.RoleAdmin) {
		slog.Warn("refusing a fragment stream", "certificate", caller.Name)
		return
	}
	slog.Debug("a fragment stream has ended", "certificate", caller.Name, "error", fragmentstream.Serve(ctx, connection, fragmentService{s}))
}

// fragmentService implements fragmentstream.Handler.
type fragmentService struct{ *server }

// ReserveMemory keeps the budgets of clients and volumes apart, and limits what one certificate can reserve without sending it.
func (s fragmentService) ReserveMemory(ctx context.Context, caller transport.Identity, byteCount int) (onReceived, release func(), err error) {
	if caller.Role == config.RoleVolume && caller.Site != s.node.Site { // An assembly copies it at once, and has its own limit.
		return func() {}, func() {}, nil
	}
	memory := s.fragmentMemory
	if caller.Role == config.RoleVolume {
		memory = s.nodeStoreMemory
	}
	_, releaseShare, err := s.senders.uploadShares.acquireShare(ctx, caller.Name, certificateShareSize, int64(byteCount))
	if err != nil {
		return nil, nil, err
	}
	if err := memory.Acquire(ctx, int64(byteCount)); err != nil {
		releaseShare()
		return nil, nil, err
	}
	return releaseShare, func() { memory.Release(int64(byteCount)) }, nil
}

// HandleFragment forwards before it stores, because the link takes longer than the disk.
func (s fragmentService) HandleFragment(request fragmentstream.Request) {
	header := request.Header
	if header.GetChunk() == nil && len(request.Table) == 0 && header.GetAssembler() == "" {
		request.Report(fragmentstream.StepDeliver, nil) // It is padding.
		return
	}
	fragment, err := s.validateFragment(request)
	if err != nil {
		request.Refuse(err)
		return
	}
	switch header.GetAssembler() {
	case "":
	case s.node.Name:
		request.Report(fragmentstream.StepDeliver, s.assemblies.addFragment(request, fragment))
	default:
		s.forwardFragment(request)
	}
	if len(request.Table) > 0 {
		request.Report(fragmentstream.StepStore, s.storeFragment(request, fragment))
	}
}

// validateFragment lets another site only deliver, a sibling only store, and a client store and forward.
func (s fragmentService) validateFragment(request fragmentstream.Request) (stripe.Fragment, error) {
	header, caller := request.Header, request.Caller
	fragment, err := stripe.ParseFragment(header.GetFragment())
	if err := cmp.Or(err, core.ValidateChunk(header.GetChunk()), s.checkDiskAdmission("")); err != nil {
		return fragment, err
	}
	if expected := fragment.GetFragmentLength(int(header.GetChunk().GetLength())); !fragment.IsCoded() || len(request.Data) != expected {
		return fragment, core.Errorf(core.KindInvalid, "got %d bytes of %v, expected a coded fragment of %d", len(request.Data), fragment, expected)
	}
	isStore, isForAssembly := len(request.Table) > 0, header.GetAssembler() == s.node.Name
	isAllowed := !isForAssembly && (isStore || header.GetAssembler() != "")
	switch {
	case caller.Role != config.RoleVolume:
		err, isAllowed = s.validateLease(core.LeaseID(header.GetLease())), isAllowed && header.GetChunk().GetGeneration() == 0
	case caller.Site == s.node.Site:
		isAllowed = isStore && header.GetAssembler() == ""
	default:
		isAllowed = isForAssembly && !isStore
	}
	if !isAllowed {
		err = core.Errorf(core.KindPermission, "certificate %q may not send a fragment with assembler %q and a table of %d bytes", caller.Name, header.GetAssembler(), len(request.Table))
	}
	return fragment, err
}

func (s fragmentService) storeFragment(request fragmentstream.Request, fragment stripe.Fragment) error {
	chunk := request.Header.GetChunk()
	if err := fragment.Verify(chunk, request.Blocks, 0, len(request.Data)); err != nil {
		return err
	}
	defer volumeclient.RecordSaveStep("fragment_disk", time.Now())
	stamp := store.Stamp{Lease: core.LeaseID(request.Header.GetLease()), Generation: chunk.GetGeneration()}
	return s.disk.putCopies(chunkCopy{Info: newInfo(chunk, stamp, fragment), Blocks: request.Blocks})
}

// forwardFragment never waits, so a dead link delays no other fragment. The coordinator of the save has the link's grant.
func (s fragmentService) forwardFragment(request fragmentstream.Request) {
	header, byteCount := request.Header, int64(len(request.Data))
	node, err := s.endpoint.Config().FindNode(header.GetAssembler())
	assembler := s.network.Find(node.Site, node.Name)
	if err != nil || assembler == nil || node.Site == s.node.Site {
		request.Report(fragmentstream.StepDeliver, core.Errorf(core.KindInvalid, "assembler %q is no volume of another site", header.GetAssembler()))
		return
	}
	if !s.forwardMemory.TryAcquire(byteCount) {
		request.Report(fragmentstream.StepDeliver, core.Errorf(core.KindUnavailable, "volume %s has too many fragments on their way to other sites", s.node.Name))
		return
	}
	forwarded := &pb.FragmentHeader{
		Chunk: header.GetChunk(), Fragment: header.GetFragment(), Assembler: node.Name, AssemblyId: header.GetAssemblyId(), StripeDigest: header.GetStripeDigest(),
	}
	report, startTime := request.Report, time.Now()
	assembler.Fragments.Send(s.fetcher.lifetime, forwarded, request.Blocks, func(step fragmentstream.Step, err error) {
		s.forwardMemory.Release(byteCount)
		volumeclient.RecordSaveStep("fragment_forward", startTime)
		report(step, err)
	})
}
