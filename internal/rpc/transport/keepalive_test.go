package transport

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// countingReader counts reads as trackedConnection does.
type countingReader struct {
	io.Reader
	readCount int
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if byteCount > 0 && !mayBeKeepalive(buffer[:byteCount]) {
		r.readCount++
	}
	return byteCount, err
}

func TestOnlyAPingIsTakenForAKeepalive(t *testing.T) {
	countReads := func(writeFrame func(*http2.Framer) error) int {
		var encoded bytes.Buffer
		require.NoError(t, writeFrame(http2.NewFramer(&encoded, nil)))
		header := frameHeader{call: http2CallID, length: encoded.Len()}.appendTo(nil)
		source, connection := &countingReader{Reader: io.MultiReader(bytes.NewReader(header), &encoded)}, newFramedConnection(nil, false)
		connection.source = source
		_, err := http2.NewFramer(nil, connection).ReadFrame()
		require.NoError(t, err)
		return source.readCount
	}
	var payload [8]byte
	require.Zero(t, countReads(func(framer *http2.Framer) error { return framer.WritePing(false, payload) }))
	require.NotZero(t, countReads(func(framer *http2.Framer) error { return framer.WritePing(true, payload) }), "the answer to a ping")
	require.NotZero(t, countReads(func(framer *http2.Framer) error { return framer.WriteData(1, false, payload[:]) }), "a response of a ping's size")
}
