package transport

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func encodeFrame(call callID, data string, totalLength int) []byte {
	return append(frameHeader{call, len(data), totalLength}.appendTo(nil), data...)
}

func newFrameReader(isServer bool, frames ...[]byte) *framedConnection {
	connection := newFramedConnection(&trackedConnection{socket: &socket{}}, isServer)
	connection.source = bytes.NewReader(slices.Concat(frames...))
	return connection
}

func (c *framedConnection) getAttachedText(call callID) string {
	data, _ := c.getAttachment(call)
	return string(data)
}

func TestFramesAreSeparatedByCall(t *testing.T) {
	frames := [][]byte{
		encodeFrame(1, "ab", 4), encodeFrame(http2CallID, "HT", 0), encodeFrame(2, "xyz", 3),
		encodeFrame(1, "cd", 4), encodeFrame(3, "ended", 5), encodeFrame(3, "", 0), encodeFrame(http2CallID, "TP", 0),
	}
	server, client := newFrameReader(true, frames...), newFrameReader(false, frames...)
	client.beginDownload(t.Context(), 1)
	for _, connection := range []*framedConnection{server, client} {
		data, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Equal(t, "HTTP", string(data))
		require.Equal(t, "abcd", connection.getAttachedText(1))
		require.Empty(t, connection.getAttachedText(3))
	}
	require.Equal(t, "xyz", server.getAttachedText(2))
	require.Equal(t, len("abcdxyz"), server.uploadBytes)
	require.Empty(t, client.getAttachedText(2), "a client keeps only what it has requested")
}

func TestInvalidFramesFailTheConnection(t *testing.T) {
	var tooManyUploads []byte
	for index := range callID(maxUploadBytes/core.MaxChunkSize + 1) {
		tooManyUploads = append(tooManyUploads, encodeFrame(index+1, "a", core.MaxChunkSize)...)
	}
	for expected, frames := range map[string][]byte{
		"exceeds its attachment": append(encodeFrame(1, "ab", 3), encodeFrame(1, "cd", 4)...),
		"an attachment has":      encodeFrame(1, "a", core.MaxChunkSize+1),
		"the open attachments":   tooManyUploads,
		"unexpected EOF":         encodeFrame(1, "ab", 2)[:frameHeaderSize+1],
	} {
		_, err := io.ReadAll(newFrameReader(true, frames))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(slices.Concat(encodeFrame(1, "ab", 4), encodeFrame(http2CallID, "HT", 0), encodeFrame(1, "", 0)))
	f.Fuzz(func(t *testing.T, frames []byte) {
		connection, allocatedBytes := newFrameReader(true, frames), 0
		_, _ = io.ReadAll(connection)
		for _, received := range connection.attachments {
			if received.buffer != nil {
				allocatedBytes += len(received.buffer.Data)
			}
		}
		require.LessOrEqual(t, allocatedBytes, min(connection.uploadBytes, maxUploadBytes))
	})
}
