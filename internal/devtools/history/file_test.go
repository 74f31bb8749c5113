package history

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTruncatedFileGivesAnIncompleteHistory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client"+FileSuffix)
	writer, err := CreateFile(path, 3, "van")
	require.NoError(t, err)
	operation := &Operation{Client: 3, Site: "van", Kind: KindSave, Path: "frame", Start: 1, End: 2, Outcome: OutcomeOK, Version: Version{3, 1}}
	writer.WriteOperation(operation)
	require.NoError(t, writer.Close())
	histories, err := ReadDirectories(filepath.Dir(path))
	require.NoError(t, err)
	require.Equal(t, []History{{3, "van", []*Operation{operation}, true}}, histories)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	truncated, err := decodeHistory(bytes.NewReader(content[:len(content)-5]))
	require.NoError(t, err)
	require.Equal(t, History{3, "van", []*Operation{operation}, false}, truncated)
}

func TestOlderOrNewerFormatIsRefused(t *testing.T) {
	for _, version := range []int{1, formatVersion + 1} {
		_, err := decodeHistory(bytes.NewBuffer(fmt.Appendf(nil, `{"format": %d}`, version)))
		require.ErrorContains(t, err, fmt.Sprint("format is ", version))
	}
}

func TestFaultWithoutAnEndIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults")
	fault := Fault{Kind: "cut", Start: time.Unix(1, 0).UTC(), End: time.Unix(2, 0).UTC(), Locations: []string{"van"}}
	require.NoError(t, AppendFault(path, fault))
	faults, err := ReadFaults(path)
	require.NoError(t, err)
	require.Equal(t, []Fault{fault}, faults)

	require.NoError(t, AppendFault(path, Fault{Start: fault.Start}))
	_, err = ReadFaults(path)
	require.ErrorContains(t, err, "fault 2: needs")
}

func FuzzCheck(f *testing.F) {
	f.Add(fmt.Appendf(nil, `{"format":%d,"site":"lon"} {"kind":"audit","outcome":"ok","start":5}
		{"kind":"update","path":"a","source":"b","outcome":"ok","end":2,"version":{"time":1}} {"complete":true}`, formatVersion))
	f.Fuzz(func(t *testing.T, content []byte) {
		if history, err := decodeHistory(bytes.NewReader(content)); err == nil {
			require.LessOrEqual(t, Check([]History{history}, nil, 0).ClientCount, 1)
		}
	})
}
