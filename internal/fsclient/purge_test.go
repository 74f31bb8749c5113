package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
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
