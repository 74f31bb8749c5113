package meta

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// readEvents returns at least count events, as text, and the cursor of each followed by that of the last response.
func (c *testClient) readEvents(request *pb.WatchRequest, count int) (events, cursors []string) {
	c.t.Helper()
	err := c.client.Watch(c.ctx, request, func(response *pb.WatchResponse) error {
		for _, event := range response.GetEvents() {
			events = append(events, strings.TrimPrefix(event.GetType().String(), "WATCH_EVENT_TYPE_")+" "+string(event.GetPath()))
			cursors = append(cursors, event.GetCursor())
		}
		if len(events) < count {
			return nil
		}
		cursors = append(cursors, response.GetCursor())
		return io.EOF
	})
	require.ErrorIs(c.t, err, io.EOF)
	return events, cursors
}

func TestWatchResumesWithoutGapsAfterTheLeaderStops(t *testing.T) {
	t.Parallel()
	site := startSite(t, 3)
	site.createDirectories("/shots", "/staging", "/staging/v2")
	newRequest := func(cursor string) *pb.WatchRequest {
		return &pb.WatchRequest{Path: []byte("/shots"), Match: "**/*.json", Cursor: cursor}
	}
	_, cursors := site.readEvents(newRequest(""), 0)

	site.createFiles("/shots/frame.exr", "/shots/a.tmp", "/other.json", "/staging/v2/c.json")
	require.NoError(t, site.submitMutation(site.newRename("/shots/a.tmp", "/shots/a.json")))
	site.createFiles("/shots/b.json")
	events, cursors := site.readEvents(newRequest(cursors[0]), 2)
	require.Equal(t, []string{"RENAMED /shots/a.json", "SAVED /shots/b.json"}, events)

	status, err := site.client.GetLeaderStatus(site.ctx)
	require.NoError(t, err)
	site.stopByName[status.GetLeader()]()
	require.NoError(t, site.submitMutation(site.newRename("/shots/b.json", "/b.json")))
	events, cursors = site.readEvents(newRequest(cursors[0]), 2)
	require.Equal(t, []string{"SAVED /shots/b.json", "REMOVED /shots/b.json"}, events)

	require.NoError(t, site.submitMutation(site.newRename("/staging", "/shots/sh010")))
	events, _ = site.readEvents(newRequest(cursors[1]), 1)
	require.Equal(t, []string{"SAVED /shots/sh010/v2/c.json"}, events)
}

func TestResumedWatchGivesThePathsOfEachEventsTime(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1)
	site.createDirectories("/shots", "/shots/a", "/shots/a/v1")
	site.createFiles("/shots/a/v1/old.json")
	request := &pb.WatchRequest{Path: []byte("/shots"), Match: "**/*.json"}
	_, cursors := site.readEvents(request, 0)

	site.createFiles("/shots/a/new.json")
	require.NoError(t, site.submitMutation(site.newRename("/shots/a", "/archive")))
	require.NoError(t, site.submitMutation(site.newRename("/archive/v1/old.json", "/old.json")))
	site.createFiles("/archive/outside.json", "/shots/end.json")
	request.Cursor = cursors[0]
	events, _ := site.readEvents(request, 4)
	require.Equal(t, []string{"SAVED /shots/a/new.json", "REMOVED /shots/a/new.json", "REMOVED /shots/a/v1/old.json", "SAVED /shots/end.json"}, events)

	for _, request.Cursor = range []string{cursors[0] + "0", "v1.0.1000000"} {
		coretest.RequireKind(t, core.KindCursorExpired, site.client.Watch(site.ctx, request, func(*pb.WatchResponse) error { return io.EOF }))
	}
}

func FuzzParseCursor(f *testing.F) {
	for _, cursor := range []string{formatCursor(core.Vector{0, 12, 7}), "v1", "v2.1", "v1..", "v1.-1"} {
		f.Add(cursor)
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		vector, err := parseCursor(cursor)
		if err != nil {
			coretest.RequireKind(t, core.KindInvalid, err, cursor)
			return
		}
		reparsed, err := parseCursor(formatCursor(vector))
		require.NoError(t, err)
		require.Equal(t, vector, reparsed)
	})
}

func TestWatchPatternHasALimitOfAlternatives(t *testing.T) {
	patterns, err := expandWatchPattern("{a,b}/*.{exr,json}")
	require.NoError(t, err)
	require.True(t, watchFilter{root: "/shots", patterns: patterns}.matchesPath("/shots/b/manifest.json"))
	_, err = expandWatchPattern(strings.Repeat("{,}", 60))
	coretest.RequireKind(t, core.KindInvalid, err)
}
