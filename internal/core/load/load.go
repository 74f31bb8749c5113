// Package load attributes a site's load to users, machines and directories, in bounded memory. A client
// counts with a Tracker and reports the largest sources, and its site's leader ranks them with a Ranking.
package load

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// OtherUsers is the uid of the users that a report does not name. Linux gives it to no user.
	OtherUsers = math.MaxUint32
	// MaxReportSize bounds the sources in the report of one client.
	MaxReportSize = 16
	// reportedDirectoryCount of them name a directory. The others have the rest of a user's load.
	reportedDirectoryCount = MaxReportSize / 2
	// A Tracker names up to maxTrackedCount pairs of a user and a directory, and as many further users.
	maxTrackedCount = 1024
	// bytesPerOperation makes bytes and operations comparable in a ranking.
	bytesPerOperation = 256 << 10
)

// Source is a user in a directory. Directory zero stands for any.
type Source struct {
	UID       uint32
	Directory uint64
}

// Amount is a count or a rate of each field of pb.Load.
type Amount struct {
	Operations      float64 `json:"operations_per_second"`
	ReadBytes       float64 `json:"read_bytes_per_second"`
	WrittenBytes    float64 `json:"written_bytes_per_second"`
	WANSentBytes    float64 `json:"wan_sent_bytes_per_second"`
	RemoteReadBytes float64 `json:"remote_read_bytes_per_second"`
}

// Add returns the sum of a and other.
func (a Amount) Add(other Amount) Amount {
	return Amount{
		a.Operations + other.Operations, a.ReadBytes + other.ReadBytes, a.WrittenBytes + other.WrittenBytes,
		a.WANSentBytes + other.WANSentBytes, a.RemoteReadBytes + other.RemoteReadBytes,
	}
}

func (a Amount) getWeight() float64 {
	return a.Operations + (a.ReadBytes+a.WrittenBytes+a.WANSentBytes+a.RemoteReadBytes)/bytesPerOperation
}

// Encode returns a, divided by seconds.
func (a Amount) Encode(seconds float64) *pb.Load {
	return &pb.Load{
		Operations: float32(a.Operations / seconds), ReadBytes: float32(a.ReadBytes / seconds), WrittenBytes: float32(a.WrittenBytes / seconds),
		WanSentBytes: float32(a.WANSentBytes / seconds), RemoteReadBytes: float32(a.RemoteReadBytes / seconds),
	}
}

// Decode takes a rate that is negative, not finite or implausibly large for zero.
func Decode(encoded *pb.Load) Amount {
	const maxRate = 1e18
	decodeRate := func(rate float32) float64 {
		if rate > 0 && rate < maxRate {
			return float64(rate)
		}
		return 0
	}
	return Amount{
		decodeRate(encoded.GetOperations()), decodeRate(encoded.GetReadBytes()), decodeRate(encoded.GetWrittenBytes()),
		decodeRate(encoded.GetWanSentBytes()), decodeRate(encoded.GetRemoteReadBytes()),
	}
}

// Ranking sums amounts by key.
type Ranking[Key comparable] map[Key]Amount

// Add adds amount to key.
func (r Ranking[Key]) Add(key Key, amount Amount) { r[key] = r[key].Add(amount) }

// ListKeys returns the keys, the one with the most load first.
func (r Ranking[Key]) ListKeys() []Key {
	return slices.SortedFunc(maps.Keys(r), func(a, b Key) int { return cmp.Compare(r[b].getWeight(), r[a].getWeight()) })
}

// Tracker counts the load of one client. The zero value is ready, and safe for concurrent use.
type Tracker struct {
	mutex     sync.Mutex
	startTime time.Time
	counts    Ranking[Source]
}

// Record adds amount to source.
func (t *Tracker) Record(source Source, amount Amount) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.counts = Ranking[Source]{}
	}
	if _, isKnown := t.counts[source]; !isKnown && len(t.counts) >= maxTrackedCount {
		source.Directory = 0
		if _, isKnown = t.counts[source]; !isKnown && len(t.counts) >= 2*maxTrackedCount {
			source.UID = OtherUsers
		}
	}
	t.counts.Add(source, amount)
}

// TakeReport returns the rates since its previous call, or since minInterval ago if that is longer.
// They sum to the whole load. It returns nil if there was none.
func (t *Tracker) TakeReport(now time.Time, minInterval time.Duration) (report []*pb.SourceLoad) {
	t.mutex.Lock()
	counts, interval := t.counts, minInterval
	if !t.startTime.IsZero() {
		interval = max(interval, now.Sub(t.startTime))
	}
	t.counts, t.startTime = nil, now
	t.mutex.Unlock()

	addSource := func(source Source, amount Amount) {
		report = append(report, &pb.SourceLoad{Uid: source.UID, Directory: source.Directory, Load: amount.Encode(interval.Seconds())})
	}
	restByUser := Ranking[uint32]{}
	for _, source := range counts.ListKeys() {
		if len(report) < reportedDirectoryCount && source.Directory != 0 {
			addSource(source, counts[source])
		} else {
			restByUser.Add(source.UID, counts[source])
		}
	}
	var rest Amount
	for _, uid := range restByUser.ListKeys() {
		if len(report) < MaxReportSize-1 && uid != OtherUsers {
			addSource(Source{UID: uid}, restByUser[uid])
		} else {
			rest = rest.Add(restByUser[uid])
		}
	}
	if rest != (Amount{}) {
		addSource(Source{UID: OtherUsers}, rest)
	}
	return report
}
