package core

import "fmt"

// ClusterVersion is the replicated number that selects the stored and wire formats that a cluster writes.
// It never decreases, and it rises only once every server supports the next one. Zero means unknown,
// so a gate of the form `version >= ClusterVersion3` is closed until the version has been read.
type ClusterVersion = uint32

// The cluster versions. docs/formats.md lists what each one adds.
const (
	ClusterVersion2 ClusterVersion = 2
	ClusterVersion3 ClusterVersion = 3
	ClusterVersion4 ClusterVersion = 4
	ClusterVersion5 ClusterVersion = 5

	// MinClusterVersion and MaxClusterVersion bound the versions at which this build can run.
	MinClusterVersion = ClusterVersion2
	MaxClusterVersion = ClusterVersion5
	// MinWireVersion is the version of the oldest release that can connect to this build. The stores of earlier ones still open.
	MinWireVersion = ClusterVersion4
)

// CheckFormatVersion is CheckFormatRange for a format that has one supported version.
func CheckFormatVersion(subject string, version, supportedVersion uint32) error {
	return CheckFormatRange(subject, version, supportedVersion, supportedVersion)
}

// CheckClusterVersion is CheckFormatRange for a format that is numbered by the cluster version.
func CheckClusterVersion(subject string, version ClusterVersion) error {
	return CheckFormatRange(subject, version, MinClusterVersion, MaxClusterVersion)
}

// CheckFormatRange fails with KindUnsupported unless the format version of subject is from
// minVersion to maxVersion, or zero because nothing has been stored yet.
func CheckFormatRange(subject string, version, minVersion, maxVersion uint32) error {
	if version == 0 || (minVersion <= version && version <= maxVersion) {
		return nil
	}
	supported, remedy := fmt.Sprintf("versions %d to %d", minVersion, maxVersion), "upgrade shotfs"
	if minVersion == maxVersion {
		supported = fmt.Sprintf("version %d", minVersion)
	}
	if version < minVersion {
		remedy = "export the files with the build that wrote them, and import them into a new cluster"
	}
	return Errorf(KindUnsupported, "%s has format version %d, but this build supports only %s: %s", subject, version, supported, remedy)
}

// RequireClusterVersion fails with KindUnsupported if feature needs a higher cluster version than current.
func RequireClusterVersion(feature string, current, required ClusterVersion) error {
	if current >= required {
		return nil
	}
	return Errorf(KindUnsupported, "%s needs cluster version %d, but the cluster is at version %d: upgrade and start every server; `shotfs status` lists those that remain",
		feature, required, current)
}
