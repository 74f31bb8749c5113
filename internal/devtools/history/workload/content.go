package workload

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// entrySize is the size of a log entry and of a counter.
const entrySize = 128

var errCorrupt = errors.New("corrupt content")

// content is the first line of a file, in JSON. It seeds the incompressible
// bytes that follow, so a reader can verify whichever version it finds.
type content struct {
	Version    history.Version            `json:"version"`
	Size       int                        `json:"size"`
	References map[string]history.Version `json:"references,omitempty"`
}

func (c content) encode() []byte {
	header, _ := json.Marshal(c) //nolint:errchkjson // The type has no value that JSON cannot represent.
	data := make([]byte, c.Size)
	headerSize := copy(data, append(header, '\n'))
	_, _ = rand.NewChaCha8(sha256.Sum256(header)).Read(data[headerSize:])
	return data
}

func decodeHeader(data []byte) (content, error) {
	header, _, _ := bytes.Cut(data, []byte("\n"))
	var decoded content
	if json.Unmarshal(header, &decoded) != nil {
		return content{}, fmt.Errorf("%w: %d bytes that start with %x", errCorrupt, len(data), data[:min(len(data), 16)])
	}
	return decoded, nil
}

// decodeContent verifies that data is one whole version.
func decodeContent(data []byte) (content, error) {
	decoded, err := decodeHeader(data)
	if err == nil && (len(data) != decoded.Size || !bytes.Equal(data, decoded.encode())) {
		err = fmt.Errorf("%w: the %d bytes read differ from the %d bytes of %v", errCorrupt, len(data), decoded.Size, decoded.Version)
	}
	return decoded, err
}

func decodeLog(data []byte) ([]history.Version, error) {
	var entries []history.Version
	for encoded := range slices.Chunk(data, entrySize) {
		entry, err := decodeContent(encoded)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries), err)
		}
		entries = append(entries, entry.Version)
	}
	return entries, nil
}
