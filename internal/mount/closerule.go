package mount

// The kernel sends FLUSH for every close of a descriptor, also of one that dup or fork copied and
// of those of a killed process. RELEASE marks the last close of a handle, but close does not wait
// for it. So FLUSH must decide whether to save. closefacts.go gathers the inputs.

// closeAction is what the FLUSH of a write handle does with its draft.
type closeAction int

const (
	actionSave    closeAction = iota
	actionDefer               // A later FLUSH decides or, if none comes, RELEASE saves.
	actionDiscard             // The unsaved changes never become current. `shotfs errors` lists them.
)

// closeFacts describe one FLUSH. Each is false unless it is proven, and the zero value saves.
type closeFacts struct {
	isDirty bool // The draft has unsaved changes.
	isLive  bool // A rule saves the file while it grows.

	isAppender  bool // The handle has O_APPEND.
	isUnchanged bool // Nothing was created, truncated or written through the handle.
	// isStillOpen means that a process which will finish the file has a descriptor of the same handle.
	isStillOpen bool
	// isUnusedCopy means that execve closes an inherited descriptor on which no save depends.
	// Saving would make a new program wait for its parent's files.
	isUnusedCopy bool

	hasOtherOpen bool // Another write handle of the draft awaits its last close.
	// isSharedDatabase means that the opener of such a handle uses fcntl locks. It recovers from the
	// death of a peer by itself, and a discard would lose its own transactions.
	isSharedDatabase bool

	isCloserKilled bool
	// These cover every process that is exiting, because a signal can end several at once.
	isWriterKilled         bool // One that changed the draft, other than by appending.
	isOpenerKilled         bool // The one that opened the handle.
	isDeferralTargetKilled bool // One whose descriptor made an earlier FLUSH defer.
}

func decideClose(facts closeFacts) closeAction {
	mayBePartial := facts.isDirty && !facts.isLive
	isInterrupted := facts.isOpenerKilled || facts.isCloserKilled && facts.isDeferralTargetKilled && !facts.isStillOpen
	switch {
	case mayBePartial && facts.isWriterKilled && !facts.isSharedDatabase,
		mayBePartial && isInterrupted && !facts.isAppender && !facts.hasOtherOpen:
		return actionDiscard
	case facts.isStillOpen, facts.isUnusedCopy,
		facts.isUnchanged && facts.hasOtherOpen,
		mayBePartial && facts.isCloserKilled && !facts.isAppender:
		return actionDefer
	default:
		return actionSave
	}
}
