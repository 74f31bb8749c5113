package fsclient

// GetChangeCount returns the number of changes to the content of f so far.
func (f *File) GetChangeCount() uint64 { return f.truncation.changeCount.Load() }

// GetSavedCount returns the GetChangeCount up to which no change awaits a commit. An intermediate save does not raise it.
func (f *File) GetSavedCount() uint64 {
	return max(f.savedCount.Load(), f.truncation.truncatedCount.Load())
}

// IsIntermediateCurrent reports whether an intermediate version has every change.
func (f *File) IsIntermediateCurrent() bool {
	savedCount := f.live.savedCount.Load()
	return savedCount > 0 && savedCount == f.GetChangeCount()
}

// updateSavedCount needs File.mutex, and no commit in progress.
func (f *File) updateSavedCount() {
	if !f.isDirty() && !f.isAbandoned && !f.isClosed {
		f.savedCount.Store(f.appliedCount)
	}
	if f.live.isSaved {
		f.live.savedCount.Store(f.appliedCount)
	}
}
