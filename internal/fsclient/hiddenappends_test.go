package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenOfSharedDraftSavesOtherAppendsToItsVersion(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("records", []byte("0"))
	other, shared := f.writer.openFile("records", OpenOptions{Write: true}), f.writer.openFile("records", OpenOptions{Write: true})
	committed := shared.GetEntry().Committed
	require.NoError(t, shared.Append(t.Context(), []byte("2")))
	require.False(t, f.writer.SaveHiddenAppends(t.Context(), committed, shared, false))
	f.neighbor.requireContent("records", []byte("0"))

	require.NoError(t, other.Append(t.Context(), []byte("1")))
	require.True(t, f.writer.SaveHiddenAppends(t.Context(), committed, shared, false))
	f.neighbor.requireContent("records", []byte("012"))
}
