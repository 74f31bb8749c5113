package namespace

import (
	"bytes"
	"sync/atomic"

	"github.com/tallowmere/shotfs/proto/pb"
)

type decodedSettings struct {
	encoded  []byte
	settings *pb.StoredSettings
}

// lastDecodedSettings memoizes the decoding of the settings across short-lived Views. Each request has several.
var lastDecodedSettings atomic.Pointer[decodedSettings]

// readSettings returns settings that only the Machine may modify: those of any other View are shared.
func (v *View) readSettings() *pb.StoredSettings {
	encoded := v.readBytes(tableSettings.makeKey())
	if v.isMachineView() {
		return decodeMessage[pb.StoredSettings](v, encoded)
	}
	decoded := lastDecodedSettings.Load()
	if decoded == nil || !bytes.Equal(decoded.encoded, encoded) {
		decoded = &decodedSettings{encoded, decodeMessage[pb.StoredSettings](v, encoded)}
		if v.err == nil {
			lastDecodedSettings.Store(decoded)
		}
	}
	return decoded.settings
}
