package pagecache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

func TestWritebackOfRereadPageHasTheWriteInProgress(t *testing.T) {
	var state invalidationState
	writeBack := func() string {
		pages := []byte("........")
		state.addMissingBytes(4, pages)
		return string(pages)
	}
	state.startWrite(6, []byte("abcd"))
	require.Equal(t, "........", writeBack(), "no page was dropped")
	state.startInvalidation()
	state.finishInvalidation()
	state.recordRead(content.Range{Start: 8, End: 12})
	require.Equal(t, "....cd..", writeBack())
	state.startInvalidation()
	require.Equal(t, "....cd..", writeBack())
	state.finishWrite()
	require.Equal(t, "........", writeBack())
}
