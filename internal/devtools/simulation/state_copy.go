package simulation

import (
	"bytes"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	statePageSize   = 16 << 10
	copyIdleTimeout = time.Minute
)

// stateExport is a snapshot that all replicas of a site retain.
type stateExport struct {
	id       uint64
	snapshot *pebble.Snapshot
}

func (s *site) updateExports(result *namespace.Result) {
	if result.InstallBegan {
		s.releaseExports()
	}
	if export := result.Export; export != nil && !export.GetRenewal() {
		recipient := core.SiteID(export.GetRecipient())
		if previous, exists := s.exports[recipient]; exists {
			s.checkError(previous.snapshot.Close())
		}
		s.exports[recipient] = stateExport{export.GetExportId(), s.store.NewSnapshot()}
	}
}

func (s *site) releaseExports() {
	for _, export := range s.exports {
		s.checkError(export.snapshot.Close())
	}
	clear(s.exports)
}

// ListSplitKeys divides the state inside its convergent tables, and between those and the rest.
func (*leader) ListSplitKeys(int) ([][]byte, error) { return [][]byte{{0x11}, {0x40}}, nil }

// stateCopy moves one page per round trip.
type stateCopy struct {
	*leader

	source     *site
	done       func(error)
	isCanceled bool
}

func (l *leader) CopyState(source core.SiteID, _ string, done func(error)) (cancel func()) {
	c := &stateCopy{leader: l, source: l.getSite(source), done: done}
	c.schedulePage(l.now + copyIdleTimeout)
	return func() { c.isCanceled = true }
}

func (c *stateCopy) schedulePage(deadline time.Duration) {
	c.scheduleEvent(2*c.getLatency(link{c.source.id, c.id}), func() {
		if !c.isCanceled {
			c.stepEngine(func() { c.copyPage(deadline) })
		}
	})
}

func (c *stateCopy) copyPage(deadline time.Duration) {
	progress, err := namespace.ReadView(c.View, (*namespace.View).GetInstallProgress)
	export := c.source.exports[c.id]
	isCut := c.source.destroyed || c.cutLinks[link{c.source.id, c.id}]+c.cutLinks[link{c.id, c.source.id}] > 0
	switch {
	case len(progress.GetMissingRanges()) == 0:
		c.done(err)
	case isCut && c.now < deadline:
		c.schedulePage(deadline)
	case isCut || export.id != progress.GetExportId():
		c.done(core.Errorf(core.KindCursorExpired, "site %d does not deliver snapshot %#x", c.source.id, progress.GetExportId()))
	default:
		keys, table := progress.GetMissingRanges()[0], &bytes.Buffer{}
		keys.End, err = namespace.NewView(export.snapshot).ExportState(keys, statePageSize, c.id, table, consensus.NewTableOptions())
		c.checkError(err)
		if err != nil {
			return
		}
		page := &pb.StatePage{ExportId: export.id, Keys: keys, Table: table.Bytes()}
		install := &pb.InstallCommand{Step: &pb.InstallCommand_Page{Page: page}}
		c.Propose(&pb.Command{Step: &pb.Command_Install{Install: install}}, func(*namespace.Result, error) { c.schedulePage(c.now + copyIdleTimeout) })
	}
}
