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
