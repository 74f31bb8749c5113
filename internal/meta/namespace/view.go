package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// View reads one consistent state of the namespace. It is cheap to create and
// not safe for concurrent use.
//
// The first storage error is sticky: unexported methods then report absent keys,
// and every exported method returns that error, so it is never taken for KindNotFound.
type View struct {
	reader pebbleio.Reader
	err    error
	// AbridgesChunks is pb.Query.AbridgesChunks for the following reads.
	AbridgesChunks bool
	// StartPrefetch, unless nil, receives the files that ListExpiries is about to read. It must not block.
	StartPrefetch func(Prefetch)

	// Loaded on first use.
	settings    *pb.StoredSettings
	local       *pb.StoredLocalState
	policy      *policy.Policy
	saveHorizon *int64
	usageCursor *uint64

	// cache, usage and the leases are nil except in the Machine's own View.
	cache         *inodeCache
	usage         *usageCache
	writtenLeases map[uint64]*pb.StoredLease
	dirtyLeases   map[uint64]struct{} // Those of writtenLeases whose stored counters are out of date.
	// recentDirectories is the direct-mapped cache of the other Views.
	recentDirectories [31]*inode
}

// NewView returns a View of reader, which must not change while the View is in use.
func NewView(reader pebbleio.Reader) *View { return &View{reader: reader} }

func (v *View) isMachineView() bool { return v.writtenLeases != nil }

func (v *View) recordError(err error) {
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("namespace storage: %w", err)
	}
}

// finishRead returns the result of an exported method, or the storage error that voids it.
func finishRead[T any](v *View, value T, err error) (T, error) {
	err = cmp.Or(v.err, err)
	if err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// readValue calls decode with the value of key, valid only during the call, and reports whether key exists.
func (v *View) readValue(key []byte, decode func(value []byte)) bool {
	value, closer, err := v.reader.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			v.recordError(err)
		}
		return false
	}
	decode(value)
	v.recordError(closer.Close())
	return true
}

func (v *View) hasKey(key []byte) bool { return v.readValue(key, func([]byte) {}) }

func (v *View) readBytes(key []byte) (result []byte) {
	v.readValue(key, func(value []byte) { result = bytes.Clone(value) })
	return result
}

type messagePointer[M any] interface {
	*M
	proto.Message
}

func decodeMessage[M any, P messagePointer[M]](v *View, value []byte) P {
	message := P(new(M))
	v.recordError(proto.Unmarshal(value, message))
	return message
}

// readMessage returns nil if key does not exist.
func readMessage[M any, P messagePointer[M]](v *View, key []byte) (message P) {
	v.readValue(key, func(value []byte) { message = decodeMessage[M, P](v, value) })
	return message
}

// scanRange yields the pairs from start up to but excluding end, each valid until
// the next. It does not observe writes made during the scan.
func (v *View) scanRange(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if bytes.Compare(start, end) >= 0 {
			return
		}
		iterator, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			v.recordError(err)
			return
		}
		defer func() { v.recordError(iterator.Close()) }()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			v.recordError(err)
			if v.err != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

func (v *View) scanPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return v.scanRange(prefix, getPrefixEnd(prefix))
}

// scanAfter yields the pairs with the given prefix whose keys are above after.
func (v *View) scanAfter(prefix, after []byte) iter.Seq2[[]byte, []byte] {
	return v.scanRange(getNextKey(after), getPrefixEnd(prefix))
}

// findFirstKey returns the lowest key with the given prefix that is not below start, or nil.
func (v *View) findFirstKey(prefix, start []byte) []byte {
	for key := range v.scanRange(start, getPrefixEnd(prefix)) {
		return bytes.Clone(key)
	}
	return nil
}

func (v *View) hasPrefix(prefix []byte) bool { return v.findFirstKey(prefix, prefix) != nil }

// collectPage decodes the first limit pairs.
func collectPage[T any](pairs iter.Seq2[[]byte, []byte], limit int, decode func(key, value []byte) T) []T {
	var page []T
	for key, value := range pairs {
		if len(page) >= limit {
			break
		}
		page = append(page, decode(key, value))
	}
	return page
}

// ReadView returns the result of read on the View that withView lends to its argument.
func ReadView[T any](withView func(func(*View) error) error, read func(*View) (T, error)) (result T, err error) {
	err = withView(func(view *View) (readError error) {
		result, readError = read(view)
		return readError
	})
	return result, err
}
