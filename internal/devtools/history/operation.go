// Package history checks a record of file operations against the promises in
// docs/guarantees.md. It knows only what clients sent and received, and when each
// fault was active: it imports nothing of the system that it checks.
package history

import (
	"fmt"
	"time"
)

// Time is a wall-clock time in nanoseconds since the Unix epoch.
type Time int64

// GetTime returns the current time.
func GetTime() Time { return convertTime(time.Now()) }

func convertTime(t time.Time) Time { return Time(t.UnixNano()) }

func (t Time) add(duration time.Duration) Time { return t + Time(duration) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

// Version identifies the content of one write. The zero Version precedes every write.
type Version struct {
	Client int  `json:"client"`
	Time   Time `json:"time"` // The write began no earlier.
}

// IsZero reports whether v is the state of a file that was never written.
func (v Version) IsZero() bool { return v == Version{} }

func (v Version) String() string {
	if v.IsZero() {
		return "no version"
	}
	return fmt.Sprintf("version %d@%v", v.Client, v.Time)
}

// Kind is the type of an Operation.
type Kind string

// Kinds that change the file system. Each ends with a call that P1 makes durable.
const (
	KindSave    Kind = "save"    // Overwrites Path in place with Version.
	KindStage   Kind = "stage"   // Creates Path with Version, as the Source of later renames.
	KindPublish Kind = "publish" // Renames Source, which holds Version, over Path.
	KindClaim   Kind = "claim"   // Creates Path unless it exists: by O_EXCL, mkdir, or a rename of Source.
	KindMove    Kind = "move"    // Renames Source, for which clients compete, to the unique Path.
	KindAppend  Kind = "append"  // Appends the entry Version to the log at Path.
	KindUpdate  Kind = "update"  // Under a lock, reads Previous and replaces it with Version.
	KindUnlink  Kind = "unlink"  // Removes Path, which is never created again. Version identifies the removal.
)

// TemporarySuffix makes the name under which a KindStage may prepare its Path.
const TemporarySuffix = ".tmp"

// Kinds that add no version of their own.
const (
	KindKilledSave Kind = "killed-save" // As KindSave, but its process is killed before the last close.
	KindRetry      Kind = "retry"       // Commits the failed write of Version to Path, unless that has taken effect. P1 then applies.
)

// Kinds that only read.
const (
	KindRead   Kind = "read"   // Opens Path and finds Version.
	KindStat   Kind = "stat"   // Finds the Size of Path, which only Host saves.
	KindReread Kind = "reread" // Finds Version through a descriptor that earlier showed Previous, or only Size.
	KindFinal  Kind = "final"  // A read during an audit.
	KindAudit  Kind = "audit"  // After all writes and faults: sync, then a KindFinal for everything that exists.
)

func (k Kind) isRead() bool {
	return k == KindRead || k == KindStat || k == KindReread || k == KindFinal || k == KindAudit
}

// Outcome is how an Operation ended.
type Outcome string

// Outcomes of an Operation.
const (
	OutcomeOK      Outcome = "ok"
	OutcomeAbsent  Outcome = "absent"  // ENOENT: it had no effect.
	OutcomeRefused Outcome = "refused" // The name or lock was taken, or a quota was reached: it had no effect.
	OutcomeKilled  Outcome = "killed"  // The writer was killed: it had no effect.
	OutcomeCorrupt Outcome = "corrupt" // The bytes read are not one whole version.
	OutcomeFailed  Outcome = "failed"  // Indeterminate: it may take effect, also after its end.
	OutcomePending Outcome = "pending" // Indeterminate: it had not returned when recording ended.
)

// Call is one step of an Operation. It ends when the next one starts.
type Call struct {
	Start   Time `json:"start"`
	Saves   bool `json:"saves,omitempty"` // It is a write or a close.
	IsSleep bool `json:"sleep,omitempty"` // The client only holds a descriptor.
}

// Operation is one call, or a short sequence of calls, of one client. Its Kind says which fields apply.
type Operation struct {
	Client int    `json:"-"`
	Site   string `json:"-"`

	Kind    Kind    `json:"kind"`
	Path    string  `json:"path"`
	Source  string  `json:"source,omitempty"`
	Host    int     `json:"host"` // The client that created the directory of Path, so that its site owns it.
	Start   Time    `json:"start"`
	End     Time    `json:"end"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	// LaterCalls are the calls after the first. Opening and reading a file count as one.
	LaterCalls []Call `json:"later_calls,omitempty"`

	Version  Version   `json:"version,omitzero"` // For a log that was read, its last entry.
	Previous Version   `json:"previous,omitzero"`
	Size     int       `json:"size,omitempty"`
	Entries  []Version `json:"entries,omitempty"` // Of a log that was read.
	// Snapshot is the name of the snapshot that the operation creates, reads or deletes.
	Snapshot string `json:"snapshot,omitempty"`
	// ByteLimit is the quota of the directory of Path, or zero.
	ByteLimit int `json:"byte_limit,omitempty"`
	// IsHeld means that the site of a reader has an instance of every version of Path.
	IsHeld bool `json:"held,omitempty"`
	// PrefetchTime is the start of the reader's latest successful pin of Path, which has only one version.
	PrefetchTime Time `json:"prefetch_time,omitempty"`
	// HasFailedInClose means that every call before the close had succeeded.
	HasFailedInClose bool `json:"failed_in_close,omitempty"`
	// IsTemporary means that Host unlinks Path at some time.
	IsTemporary bool `json:"temporary,omitempty"`
	// References, of a manifest that was read, has the versions that its publisher had seen, by path.
	References map[string]Version `json:"references,omitempty"`

	isUnprotected bool // See markOfflineLosses.
}

func (o *Operation) isOK() bool { return o.Outcome == OutcomeOK }

func (o *Operation) isIndeterminate() bool {
	return o.Outcome == OutcomeFailed || o.Outcome == OutcomePending
}

func (o *Operation) mayTakeEffect() bool {
	return o.Kind != KindKilledSave && (o.isOK() || o.isIndeterminate())
}

func (o *Operation) String() string {
	text := fmt.Sprintf("%s of %s by client %d at %s from %v to %v (%s, %v)", o.Kind, o.Path, o.Client, o.Site, o.Start, o.End, o.Outcome, o.Version)
	if o.isIndeterminate() || o.Outcome == OutcomeCorrupt {
		text += " [" + o.Error + "]"
	}
	return text
}
