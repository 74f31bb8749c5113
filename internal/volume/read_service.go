package volume

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// serveReadStream serves only the callers of this site. Other sites use ReadChunk, which paces their links.
func (s *server) serveReadStream(ctx context.Context, connection *transport.RawConnection) {
	caller, address := connection.GetPeerIdentity(), connection.RemoteAddr().String()
	if caller.Role != config.RoleAdmin && (caller.Site != s.node.Site || !slices.Contains([]config.Role{config.RoleMeta, config.RoleMount, config.RoleVolume}, caller.Role)) {
		slog.Warn("refusing a read stream", "certificate", caller.Name)
		return
	}
	err := fragmentstream.ServeReads(ctx, connection, func(request *pb.FragmentReadRequest) (core.Blocks, error) {
		if caller.Role == config.RoleVolume {
			return s.readFragmentBytes(request, nil)
		}
		return s.readFragmentBytes(request, func(r chunkRange) error { return s.admitDirectRead(r, address) })
	})
	slog.Debug("a read stream has ended", "certificate", caller.Name, "error", err)
}

// admitDirectRead sends the further readers of a hot chunk to ReadChunk, which refers them to mounts or spreads them over the volumes.
func (s *server) admitDirectRead(r chunkRange, address string) error {
	if err := s.validateResidency(r.allowed, s.location); err != nil {
		return err
	}
	if !s.tracker.GetChunk(r.chunk).AdmitDirectReader(address) {
		return core.Errorf(core.KindWouldBlock, "chunk %v is hot", r.getID())
	}
	return nil
}

// readFragmentBytes returns the requested bytes from this volume's disk, with the chunk's table. admit may be nil.
func (s *server) readFragmentBytes(request *pb.FragmentReadRequest, admit func(chunkRange) error) (core.Blocks, error) {
	fragment, err := stripe.ParseFragment(request.GetFragment())
	if err := cmp.Or(err, core.ValidateChunk(request.GetChunk()), validateClass(request.GetTrafficClass()), s.checkDiskAdmission("")); err != nil {
		return core.Blocks{}, err
	}
	r := chunkRange{chunk: request.GetChunk(), fragment: fragment, allowed: core.LocationSet(request.GetAllowedLocations()), class: request.GetTrafficClass()}
	offset, length := int(request.GetOffset()), int(request.GetLength())
	if !fragment.IsCoded() || length == 0 || offset+length > r.getFragmentLength() {
		return core.Blocks{}, core.Errorf(core.KindInvalid, "offset %d and length %d are not a range of a coded fragment of %d bytes", offset, length, r.getFragmentLength())
	}
	if admit != nil {
		if err := admit(r); err != nil {
			return core.Blocks{}, err
		}
	}
	start, end := stripe.AlignRange(offset, offset+length, r.getFragmentLength())
	r.offset, r.length = start, end-start
	blocks, err := s.readDurableCopy(r)
	if core.GetKind(err) == core.KindChunkMissing && s.hasOnlyOtherLayouts(r.chunk, fragment.Layout) {
		err = core.Errorf(core.KindWouldBlock, "chunk %v does not have layout %v", r.getID(), fragment.Layout)
	}
	if err != nil {
		return core.Blocks{}, err
	}
	readBytes.WithLabelValues("store").Add(float64(length))
	return core.Blocks{Table: stripe.GetChunkTable(r.chunk, blocks.Table), Data: blocks.Data[offset-start:][:length], Buffer: blocks.Buffer}, nil
}

// hasOnlyOtherLayouts reports whether this volume has copies of chunk, and none of layout.
func (s *server) hasOnlyOtherLayouts(chunk *pb.Chunk, layout stripe.Layout) bool {
	infos := s.disk.listCopies(chunk)
	return len(infos) > 0 && !slices.ContainsFunc(infos, func(info store.Info) bool { return info.Fragment.Layout == layout })
}
