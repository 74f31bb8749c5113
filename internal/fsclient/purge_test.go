package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func TestOpenThatOverlapsAPurgeObeysTheNewRule(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: inprocess.StartCluster(t, 1, "lon", "van", "mum")}
	client := f.connectClient(t, "lon", t.TempDir())
	client.createDirectory("heron")
	client.writeFile("heron/frame", []byte("embargoed"))
	entry, err := client.lookUp("heron/frame")
	require.NoError(t, err)
	f.applyPolicy(t, "rules: [{match: /heron/**, exclude_from: lon}]")
	require.True(t, client.purgeCaches(t.Context()))
	_, err = client.Open(t.Context(), entry, OpenOptions{})
	coretest.RequireKind(t, core.KindPermission, err)
}

func TestReadAheadThatWasQueuedBeforeAPurgeObeysTheNewRule(t *testing.T) {
	t.Parallel()
	const size = 100_000
	f := &fixture{Cluster: inprocess.StartCluster(t, 1, "lon", "van", "mum")}
	client := f.connectClient(t, "lon", t.TempDir())
	entryByDirectory := map[string]*Entry{}
	for _, directory := range []string{"heron", "kestrel"} {
		client.createDirectory(directory)
		client.writeFile(directory+"/frame", coretest.GenerateData(size))
		entry, err := client.lookUp(directory + "/frame")
		require.NoError(t, err)
		entryByDirectory[directory] = entry
	}
	f.applyPolicy(t, "rules: [{match: /heron/**, exclude_from: lon}]")
	require.True(t, client.purgeCaches(t.Context()))
	prefetchFrame := func(entry *Entry) error {
		file := entry.toReadAheadFile()
		return client.readAhead.PrefetchRange(t.Context(), file.ListChunkRanges(pattern.Range{End: size})[0], &file)
	}
	coretest.RequireKind(t, core.KindPermission, prefetchFrame(entryByDirectory["heron"]))
	require.NoError(t, prefetchFrame(entryByDirectory["kestrel"]))
}
