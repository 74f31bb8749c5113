package lastclose

// Action is what the FLUSH of a write handle does with its draft.
type Action int

// Values of Action.
const (
	ActionSave    Action = iota
	ActionDefer          // A later FLUSH decides or, if none comes, RELEASE saves.
	ActionDiscard        // The unsaved changes never become current. `shotfs errors` lists them.
	ActionFail           // The close returns EIO. Otherwise like ActionDefer.
)

// closeFacts describe one FLUSH. Each is false unless it is proven, and the zero value saves.
type closeFacts struct {
	isDirty       bool // The draft has unsaved changes.
	isLive        bool // A rule saves the file while it grows.
	isDatabaseLog bool // The killed opener's database needs the file to recover. See isSharedDatabase.
	isTimedOut    bool // The inspection of processes did not finish, so a save might be partial.

	isAppender  bool // The handle has O_APPEND.
	isUnchanged bool // No unsaved change was made through the handle.
	// isStillOpen means that a process which will finish the file has a descriptor of the same handle.
	isStillOpen bool
	// isUnusedCopy means that no save depends on an inherited descriptor, which is closed by execve, by a child
	// of vfork or by the exit of an idle fork. Saving would make the child wait for its parent's files.
	isUnusedCopy bool

	hasOtherOpen bool // Another write handle of the draft awaits its last close.
	// isSharedDatabase means that the opener of such a handle uses fcntl locks. It recovers from the
	// death of a peer by itself, and a discard would lose its own transactions.
	isSharedDatabase bool

	isCloserKilled bool
	// isJobKilled means that the file's job has a kill that no exit status has canceled. See jobs.go.
	// A killed closer leaves that to its parent, which may be exiting at the same time.
	isJobKilled bool
	// These cover every process that is exiting, because a signal can end several at once.
	isWriterKilled         bool // One that changed the draft, other than by appending.
	isOpenerKilled         bool // The one that opened the handle.
	isDeferralTargetKilled bool // One whose descriptor made an earlier FLUSH defer, unless the file is unwritten and not its output.
}

func decideClose(facts closeFacts) Action {
	mayBePartial := facts.isDirty && !facts.isLive && !facts.isDatabaseLog
	isInterrupted := facts.isOpenerKilled || (facts.isJobKilled && !facts.isCloserKilled || facts.isCloserKilled && facts.isDeferralTargetKilled) && !facts.isStillOpen
	switch {
	case mayBePartial && facts.isWriterKilled && !facts.isSharedDatabase,
		mayBePartial && isInterrupted && !facts.isAppender && !facts.hasOtherOpen:
		return ActionDiscard
	case facts.isStillOpen, facts.isUnusedCopy,
		facts.isUnchanged && facts.hasOtherOpen,
		mayBePartial && facts.isCloserKilled && !facts.isAppender:
		return ActionDefer
	case mayBePartial && facts.isTimedOut && !facts.isAppender:
		return ActionFail
	default:
		return ActionSave
	}
}
