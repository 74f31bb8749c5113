package fsclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestOnlyTheStartOfThePredictedFramesIsBroughtIntoMemory(t *testing.T) {
	const size = core.MaxChunkSize + 1000
	f := newFixture(t)
	fetchedBytes := f.neighbor.countFetchedBytes()
	var links []Link
	for index := range 4 {
		name := fmt.Sprintf("f.%04d.exr", index)
		f.writer.writeFile(name, coretest.GenerateData(size))
		entry := f.neighbor.openFile(name, OpenOptions{}).GetEntry()
		f.neighbor.upcoming.appendFile(t.Context(), entry)
		links = append(links, entry.Link)
	}
	f.neighbor.preloadSuccessors(links[0], size+1)
	waitForCount(t, fetchedBytes, size+core.MaxChunkSize)
	last, _ := f.neighbor.upcoming.files.Peek(links[3])
	require.Zero(t, last.requestedEnd)
}
