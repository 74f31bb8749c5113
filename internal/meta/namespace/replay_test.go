package namespace

import (
	"compress/bzip2"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// At a release, record its behavior with
//
//	go test ./internal/meta/namespace -skip "Version[23]|Version4Commands|InvalidInstallation" -parallel 1 -seed-count 2 -record-logs testdata/version-N-logs.json
//
// and compress the file with bzip2.
var recordedLogPath = flag.String("record-logs", "", "append the commands that each test site applies to this file")

// maxRecordedLogSize bounds the bytes of commands that are recorded for one site.
const maxRecordedLogSize = 48 << 10

// commandLog is a prefix of the commands that one site applied.
type commandLog struct {
	Test    string
	Site    core.SiteID
	Entries []commandLogEntry
	size    int
}

type commandLogEntry struct {
	Command       []byte
	StoreChecksum uint32 // After Command.
}

func (s *testSite) computeStoreChecksum() uint32 {
	checksum := crc32.NewIEEE()
	for key, value := range s.newView().scanRange(tableSettings.makeKey(), []byte{0xff}) {
		checksum.Write(key)
		checksum.Write(value)
	}
	return checksum.Sum32()
}

func (s *testSite) recordCommand(command *pb.Command) {
	if *recordedLogPath == "" {
		return
	}
	if s.log == nil {
		s.log = &commandLog{Test: s.t.Name(), Site: s.id}
		s.t.Cleanup(func() {
			file := mustGet(os.OpenFile(*recordedLogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
			defer file.Close()
			require.NoError(s.t, json.NewEncoder(file).Encode(s.log))
		})
	}
	s.log.size += proto.Size(command)
	if s.log.size <= maxRecordedLogSize {
		s.log.Entries = append(s.log.Entries, commandLogEntry{mustGet(proto.Marshal(command)), s.computeStoreChecksum()})
	}
}

func TestVersion2CommandsStoreTheSameBytesAsTheRelease(t *testing.T) {
	replayRecordedLogs(t, core.ClusterVersion2)
}

func TestVersion3CommandsStoreTheSameBytesAsTheRelease(t *testing.T) {
	replayRecordedLogs(t, core.ClusterVersion3)
}

func TestVersion4CommandsStoreTheSameBytesAsTheRelease(t *testing.T) {
	replayRecordedLogs(t, core.ClusterVersion4)
}

// During an upgrade, replicas of both builds apply one Raft log. Any difference in what they
// store, even in the text of a recorded refusal, gives them different record hashes.
func replayRecordedLogs(t *testing.T, version core.ClusterVersion) {
	file := mustGet(os.Open(fmt.Sprintf("testdata/version-%d-logs.json.bz2", version)))
	defer file.Close()
	for decoder := json.NewDecoder(bzip2.NewReader(file)); decoder.More(); {
		var log commandLog
		require.NoError(t, decoder.Decode(&log))
		t.Run(log.Test, func(t *testing.T) {
			site := (&testCluster{t: t}).openSite(log.Site)
			for index, entry := range log.Entries {
				command := &pb.Command{}
				require.NoError(t, proto.Unmarshal(entry.Command, command))
				if command.GetMutation().GetRaiseClusterVersion().GetVersion() > version {
					// The release refused it, and this build would not. No leader proposes it while a server runs that release.
					require.Equal(t, "TestRaiseCommutesWithConcurrentRecords", log.Test)
					break
				}
				result := site.commitCommand(command)
				require.Equal(t, entry.StoreChecksum, site.computeStoreChecksum(),
					"a change is not gated on the cluster version: command %d, %v, with refusal %v", index, command, result.Refusal)
			}
		})
	}
}
