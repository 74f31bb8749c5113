package core

// The names, in a directory that has snapshots, of the virtual directory that contains them. An
// entry of the same name takes precedence, so the second name serves a directory that has the first.
const (
	SnapshotsName          = ".snapshots"
	AlternateSnapshotsName = ".shotfs-snapshots"
)

// IsSnapshotsName reports whether name can refer to the snapshots of a directory.
func IsSnapshotsName(name string) bool {
	return name == SnapshotsName || name == AlternateSnapshotsName
}
