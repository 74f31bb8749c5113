package namespace

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

const testExportID = 7

var installEnd = &pb.InstallCommand{Step: &pb.InstallCommand_End{End: true}}

func newInstallBegin(source *testSite) *pb.InstallCommand {
	splitKeys := [][]byte{{0}, tableEntry.makeKey(), tableHardLink.makeKey(), tableDeletedEntry.makeKey(), tableDeletion.makeKey()}
	return &pb.InstallCommand{Step: &pb.InstallCommand_Begin{Begin: NewInstallProgress(source.id, mustGet(source.newView().GetClusterVersion()), testExportID, splitKeys)}}
}

// newInstallPage returns the next page of the last missing range, or nil.
func (s *testSite) newInstallPage(source *testSite) *pb.InstallCommand {
	ranges := mustGet(s.newView().GetInstallProgress()).MissingRanges
	if len(ranges) == 0 {
		return nil
	}
	options := pebble.DefaultOptions().MakeWriterOptions(0, pebbleio.Format.MaxTableFormat())
	keys, table := ranges[len(ranges)-1], &bytes.Buffer{}
	keys.End = mustGet(source.newView().ExportState(keys, 200, s.id, table, options))
	page := &pb.StatePage{ExportId: testExportID, Keys: keys, Table: table.Bytes()}
	return &pb.InstallCommand{Step: &pb.InstallCommand_Page{Page: page}}
}

func (s *testSite) installFrom(source *testSite) {
	s.requireApply(newInstallBegin(source))
	for page := s.newInstallPage(source); page != nil; page = s.newInstallPage(source) {
		coretest.RequireKind(s.t, core.KindInvalid, s.applyStep(installEnd).Refusal)
		s.requireApply(page)
		coretest.RequireKind(s.t, core.KindInvalid, s.applyStep(page).Refusal)
		s.restartMachine()
	}
	s.requireApply(installEnd)
}

func TestInvalidInstallationIsRefused(t *testing.T) {
	c := newTestCluster(t)
	for name, modify := range map[string]func(*pb.InstallProgress){
		"newer format":   func(p *pb.InstallProgress) { p.Format = core.MaxClusterVersion + 1 },
		"older format":   func(p *pb.InstallProgress) { p.Format = 1 },
		"no source":      func(p *pb.InstallProgress) { p.Source = 0 },
		"no first range": func(p *pb.InstallProgress) { p.MissingRanges = p.MissingRanges[1:] },
		"no last range":  func(p *pb.InstallProgress) { p.MissingRanges = p.MissingRanges[:2] },
		"local tables":   func(p *pb.InstallProgress) { p.MissingRanges[3].End = tableDeletion.makeKey() },
	} {
		begin := newInstallBegin(c.van)
		modify(begin.GetBegin())
		require.Error(t, c.lon.applyStep(begin).Refusal, name)
	}
	c.lon.saveFrame("/frame")
}

func TestInvalidPageIsRefused(t *testing.T) {
	c := newTestCluster(t)
	c.van.saveFrame("/frame")
	c.lon.requireApply(newInstallBegin(c.van))
	for name, modify := range map[string]func(*pb.StatePage){
		"another snapshot":    func(p *pb.StatePage) { p.ExportId++ },
		"gap":                 func(p *pb.StatePage) { p.Keys.Start = getNextKey(p.Keys.Start) },
		"local tables":        func(p *pb.StatePage) { p.Keys.End = tableDeletion.makeKey() },
		"pair after its keys": func(p *pb.StatePage) { p.Keys.End = getNextKey(p.Keys.Start) },
		"damaged block":       func(p *pb.StatePage) { p.Table[10]++ },
		"truncated table":     func(p *pb.StatePage) { p.Table = p.Table[:len(p.Table)-1] },
	} {
		page := c.lon.newInstallPage(c.van)
		modify(page.GetPage())
		require.Error(t, c.lon.applyStep(page).Refusal, name)
	}
	c.lon.requireApply(c.lon.newInstallPage(c.van))
}

func TestLocalTablesAreNotExported(t *testing.T) {
	c := newTestCluster(t)
	keys := &pb.KeyRange{Start: tableInline.makeKey(), End: tableDeletion.makeKey()}
	_, err := c.lon.newView().ExportState(keys, 200, c.van.id, io.Discard, pebble.DefaultOptions().MakeWriterOptions(0, pebbleio.Format.MaxTableFormat()))
	coretest.RequireKind(t, core.KindInvalid, err)
}
