package mountcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func FuzzDecodeRequest(f *testing.F) {
	f.Add([]byte("\x05\x08\x03\x12\x01f\x00\x00"))
	f.Add([]byte("\xff\xff"))
	f.Fuzz(func(t *testing.T, buffer []byte) {
		request, err := DecodeRequest(buffer)
		if err != nil {
			return
		}
		encoded, err := proto.Marshal(request)
		require.NoError(t, err)
		decoded, err := DecodeRequest(protowire.AppendBytes(nil, encoded))
		require.NoError(t, err)
		require.True(t, proto.Equal(request, decoded))
	})
}

func TestPathContains(t *testing.T) {
	for path, expected := range map[string]bool{"/shot": true, "/shot/frame": true, "/shot2": false, "/": false, "frame": true} {
		require.Equal(t, expected, (&Path{NamespacePath: "/shot"}).Contains(path), path)
		require.True(t, (&Path{NamespacePath: "/"}).Contains(path), path)
	}
}
