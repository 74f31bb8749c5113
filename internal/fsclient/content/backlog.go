package content

import (
	"context"
	"slices"
)

// changeOverhead is charged for each change in a Backlog, which bounds their number.
const changeOverhead = 1 << 10

// Backlog holds the changes that arrive while a Buffer is being committed, so that
// writers need not wait for the commit. Only ReadAt calls may run concurrently.
type Backlog struct {
	buffer       *Buffer
	changes      []Change
	size         int64
	chargedBytes int64
}

// NewBacklog returns an empty backlog. The content of b must not change until TakeChanges.
func (b *Buffer) NewBacklog() *Backlog { return &Backlog{buffer: b, size: b.size} }

// Size returns the size of the file after the changes.
func (l *Backlog) Size() int64 { return l.size }

// IsEmpty reports whether l is nil or has no change.
func (l *Backlog) IsEmpty() bool { return l == nil || len(l.changes) == 0 }

// TryAdd stores a copy of change. It returns false if the pool's budget for backlogs is exhausted.
func (l *Backlog) TryAdd(change Change) (isAdded bool, err error) {
	if change.Kind == KindAppend {
		change.Offset = l.size
	}
	dataLength := int64(len(change.Data))
	if err := validateRange(change.Offset, change.Length+dataLength); err != nil {
		return false, err
	}
	if !l.buffer.pool.backlogs.TryAcquire(changeOverhead + dataLength) {
		return false, nil
	}
	l.chargedBytes += changeOverhead + dataLength
	change.Data = slices.Clone(change.Data)
	l.changes = append(l.changes, change)
	if change.Kind == KindTruncate {
		l.size = change.Offset
	} else if dataLength > 0 {
		l.size = max(l.size, change.Offset+dataLength)
	}
	return true, nil
}

// ReadAt is Buffer.ReadAt for the content after the changes.
func (l *Backlog) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	buffer = buffer[:max(min(int64(len(buffer)), l.size-offset), 0)]
	count, err := l.buffer.ReadAt(ctx, buffer, offset)
	if err != nil {
		return 0, err
	}
	clear(buffer[count:])
	getIndex := func(fileOffset int64) int64 { return min(max(fileOffset-offset, 0), int64(len(buffer))) }
	for _, change := range l.changes {
		switch start := getIndex(change.Offset); change.Kind {
		case KindTruncate:
			clear(buffer[start:])
		case KindPunchHole:
			clear(buffer[start:getIndex(change.Offset+change.Length)])
		default:
			copy(buffer[start:], change.Data[min(max(offset-change.Offset, 0), int64(len(change.Data))):])
		}
	}
	return len(buffer), nil
}

// TakeChanges ends the use of l, and returns its changes in order.
func (l *Backlog) TakeChanges() []Change {
	l.buffer.pool.backlogs.Release(l.chargedBytes)
	return l.changes
}
