package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestListChunksAcceptsDeleteMarkersBeforeVersions(t *testing.T) {
	t.Parallel()
	const chunksPerShard, responseSize, endShard = 40, 700, 200
	var names []string
	for index := range ShardCount * chunksPerShard {
		names = append(names, ObjectKey{ID: core.ChunkID(slices.Repeat([]byte{byte(index % ShardCount)}, len(core.ChunkID{}))), Generation: uint32(index)}.String())
	}
	slices.Sort(names)
	bucket := openTestBucket(t, func(response http.ResponseWriter, request *http.Request) {
		start, _ := slices.BinarySearch(names, request.URL.Query().Get("key-marker")+"\x00")
		end := min(start+responseSize, len(names))
		var markers, versions strings.Builder
		for index := start; index < end; index++ {
			if index%9 == 0 {
				fmt.Fprintf(&markers, "<DeleteMarker><Key>%s</Key></DeleteMarker>", names[index])
			}
			fmt.Fprintf(&versions, "<Version><Key>%s</Key></Version>", names[index])
		}
		fmt.Fprintf(response, "<ListVersionsResult><IsTruncated>%t</IsTruncated><NextKeyMarker>%s</NextKeyMarker>%s%s</ListVersionsResult>",
			end < len(names), names[end-1], &markers, &versions)
	})
	var listed []string
	for key, err := range bucket.ListChunks(t.Context(), 0, endShard) {
		require.NoError(t, err)
		listed = append(listed, key.String())
	}
	require.True(t, slices.Equal(names[:endShard*chunksPerShard], listed), "listed %d chunks", len(listed))
}
