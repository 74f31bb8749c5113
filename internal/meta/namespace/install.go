package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// NewInstallProgress returns the start of an installation of source's snapshot. Its ranges cover
// the shared state, divided at those of the ascending splitKeys that lie inside it.
func NewInstallProgress(source core.SiteID, version core.ClusterVersion, exportID uint64, splitKeys [][]byte) *pb.InstallProgress {
	progress := &pb.InstallProgress{Format: version, Source: uint32(source), ExportId: exportID}
	start, end := tableSettings.makeKey(), endSharedTables.makeKey()
	for _, key := range append(slices.Clip(splitKeys), end) {
		if next := (&pb.KeyRange{Start: start, End: key}); isSharedRange(next) {
			progress.MissingRanges, start = append(progress.MissingRanges, next), key
		}
	}
	return progress
}

// isSharedRange reports whether keys is a nonempty part of the shared state.
func isSharedRange(keys *pb.KeyRange) bool {
	bounds := [][]byte{tableSettings.makeKey(), keys.GetStart(), keys.GetEnd(), endSharedTables.makeKey()}
	return slices.IsSortedFunc(bounds, bytes.Compare) && !bytes.Equal(keys.GetStart(), keys.GetEnd())
}

// ExportState writes the table of the first page of keys, for site recipient, and returns the page's end. All pages
// of an installation must come from one snapshot. A page ends with the pair at which its table reaches maxBytes.
func (v *View) ExportState(keys *pb.KeyRange, maxBytes uint64, recipient core.SiteID, output io.Writer, options sstable.WriterOptions) (endKey []byte, err error) {
	if !isSharedRange(keys) {
		return nil, core.Errorf(core.KindInvalid, "keys %x to %x are not a range of the shared state", keys.GetStart(), keys.GetEnd())
	}
	var writer *sstable.Writer // A page without pairs has no table.
	endKey = keys.GetEnd()
	for key, value := range v.scanRange(keys.GetStart(), keys.GetEnd()) {
		if table(key[0]) == tableInline && v.isWithheld(getKeyNumber(key, 0), getKeySuffix(key, 1), recipient) {
			continue
		}
		if writer == nil {
			writer = pebbleio.NewTableWriter(output, options)
		} else if writer.Raw().EstimatedSize() >= maxBytes {
			endKey = bytes.Clone(key)
			break
		}
		err = writer.Set(key, value)
		if err != nil {
			break
		}
	}
	if writer != nil {
		err = errors.Join(err, writer.Close())
	}
	return finishRead(v, endKey, err)
}

// GetInstallProgress returns what the installation in progress still needs, or nil.
func (v *View) GetInstallProgress() (*pb.InstallProgress, error) {
	return finishRead(v, v.loadLocalState().InstallProgress, nil)
}

func (v *View) isInstalling() bool { return v.loadLocalState().InstallProgress != nil }

func (t *transaction) exportState(command *pb.ExportCommand) error {
	if err := cmp.Or(t.checkActive(), t.checkBacklogIsEmpty()); err != nil {
		return err
	}
	t.result.Export = command
	return nil
}

func (t *transaction) installState(command *pb.InstallCommand) error {
	local := t.loadLocalState()
	switch step := command.GetStep().(type) {
	case *pb.InstallCommand_Page:
		return t.installPage(step.Page)
	case *pb.InstallCommand_Begin:
		if err := checkInstallBegin(step.Begin); err != nil {
			return err
		}
		// GetStatus must stop describing the previous state. The pages remove its other keys.
		t.deleteKey(tableSettings.makeKey())
		t.deleteKey(tableVector.makeKey())
		local.InstallProgress, local.Recovering, local.StableVector, local.GarbageCursors = proto.CloneOf(step.Begin), true, nil, nil
		local.AbsentSites, local.PartialGarbageCursors = 0, nil
		local.RebuildPending = core.SiteID(step.Begin.Source) == t.machine.site && step.Begin.Format >= core.ClusterVersion4
		t.discardBacklog()
		t.result.InstallBegan = true
	default:
		if !t.isInstalling() || len(local.InstallProgress.MissingRanges) > 0 {
			return core.Errorf(core.KindInvalid, "an installation can end only after its last page")
		}
		local.InstallProgress = nil
	}
	t.writeLocalState()
	t.flushLeases()
	t.flushUsage()
	t.result.ControlChanged, t.result.StateReplaced = true, true
	if t.err == nil {
		t.recordError(t.machine.loadState(t.reader))
	}
	return nil
}

// checkInstallBegin requires ranges that cover exactly the shared state, so that none of the previous state remains.
func checkInstallBegin(progress *pb.InstallProgress) error {
	if err := core.CheckClusterVersion("the exported namespace", progress.GetFormat()); err != nil {
		return err
	}
	if !core.Location(progress.GetSource()).IsSite() {
		return core.Errorf(core.KindInvalid, "the source of the installation is %d, expected a site", progress.GetSource())
	}
	end := tableSettings.makeKey()
	for _, keys := range progress.GetMissingRanges() {
		if !isSharedRange(keys) || !bytes.Equal(keys.GetStart(), end) {
			return core.Errorf(core.KindInvalid, "keys %x to %x are not the range of the shared state that follows %x", keys.GetStart(), keys.GetEnd(), end)
		}
		end = keys.GetEnd()
	}
	if !bytes.Equal(end, endSharedTables.makeKey()) {
		return core.Errorf(core.KindInvalid, "the ranges of the installation end at key %x, before the shared state does", end)
	}
	return nil
}

// installPage accepts only a prefix of a missing range.
func (t *transaction) installPage(page *pb.StatePage) error {
	progress := t.loadLocalState().InstallProgress
	replacement := &pebbleio.RangeReplacement{Start: page.GetKeys().GetStart(), End: page.GetKeys().GetEnd(), Table: page.GetTable()}
	index := slices.IndexFunc(progress.GetMissingRanges(), func(missing *pb.KeyRange) bool {
		return bytes.Equal(missing.Start, replacement.Start) && bytes.Compare(replacement.End, missing.End) <= 0
	})
	if index < 0 || page.GetExportId() != progress.ExportId {
		return core.Errorf(core.KindInvalid, "no installation needs keys %x to %x of snapshot %#x", replacement.Start, replacement.End, page.GetExportId())
	}
	if err := replacement.Validate(); err != nil {
		return core.Errorf(core.KindCorrupt, "validate the page at key %x: %w", replacement.Start, err)
	}
	missing := progress.MissingRanges[index]
	missing.Start = replacement.End
	if bytes.Equal(missing.Start, missing.End) {
		progress.MissingRanges = slices.Delete(progress.MissingRanges, index, index+1)
	}
	t.writeLocalState()
	t.result.Replacement = replacement
	return nil
}
