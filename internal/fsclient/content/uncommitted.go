package content

// CountUncommittedBytes returns the size of the chunks that a commit would add.
func (b *Buffer) CountUncommittedBytes() (byteCount int64) {
	for _, counted := range b.segments {
		if counted.committed == nil {
			byteCount += counted.length
		}
	}
	return byteCount
}
