package content

import "context"

// ChangeKind names the method of Buffer that a Change stands for.
type ChangeKind int

// The kinds of Change.
const (
	KindWrite ChangeKind = iota
	KindAppend
	KindTruncate
	KindPunchHole
)

// Change is one modification of a file's content.
type Change struct {
	Kind   ChangeKind
	Offset int64  // For KindTruncate, the new size. Ignored for KindAppend.
	Data   []byte // For KindWrite and KindAppend.
	Length int64  // For KindPunchHole.
	// IsMapped means that Data has whole pages of a mapping, including bytes that nobody wrote.
	IsMapped bool
	// IsExtension marks a KindTruncate that must not shrink another draft to which it is copied.
	IsExtension bool
	// JoinsSuffix means that an append and an extension, of which this is the second, may be committed as one append.
	JoinsSuffix bool
}

// ApplyChange calls the method that change stands for.
func (b *Buffer) ApplyChange(ctx context.Context, change Change) error {
	switch change.Kind {
	case KindAppend:
		return b.Append(ctx, change.Data)
	case KindTruncate:
		return b.Truncate(ctx, change.Offset)
	case KindPunchHole:
		return b.PunchHole(ctx, change.Offset, change.Length)
	default:
		return b.WriteAt(ctx, change.Data, change.Offset)
	}
}

// Validate checks the range of the change.
func (c Change) Validate() error { return validateRange(c.Offset, c.Length+int64(len(c.Data))) }
