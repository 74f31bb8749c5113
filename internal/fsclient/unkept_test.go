package fsclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncRepeatsASaveWhoseBytesWereNotKept(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(t, "lon", "")
	for _, wasApplied := range []bool{false, true} {
		for _, file := range []*File{client.startAppend(fmt.Sprint("append-", wasApplied), "A"), client.startOverwrite(fmt.Sprint("overwrite-", wasApplied), []byte("A"))} {
			client.loseNextCommit(wasApplied)
			require.Error(t, file.Sync(t.Context()))
			require.NoError(t, file.Sync(t.Context()))
			f.remote.requireContent(file.GetEntry().Link.Name, []byte("A"))
			_, hasUnsavedAppend := file.CheckFailedAppends(0)
			require.False(t, hasUnsavedAppend)
		}
	}
}

func TestFailedAppendKeepsAnExtensionInDoubt(t *testing.T) {
	f := newFixture(t)
	for _, wasApplied := range []bool{false, true} {
		name := fmt.Sprint(wasApplied)
		f.writer.writeFile(name, []byte("A"))
		file := f.writer.openFile(name, OpenOptions{Write: true})
		require.NoError(t, file.Truncate(t.Context(), 3))
		f.writer.loseNextCommit(wasApplied)
		require.NoError(t, file.Append(t.Context(), []byte("B")))
		f.writer.loseNextCommit(false)
		require.Error(t, file.Sync(t.Context()))
		require.NoError(t, file.Sync(t.Context()))
		f.remote.requireContent(name, []byte("A\x00\x00B"))
	}
}
