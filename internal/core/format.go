package core

// CheckFormatVersion fails with KindUnsupported unless the format version of subject is
// supportedVersion, or zero because nothing has been stored yet.
func CheckFormatVersion(subject string, version, supportedVersion uint32) error {
	if version == 0 || version == supportedVersion {
		return nil
	}
	remedy := "upgrade shotfs"
	if version < supportedVersion {
		remedy = "export the files with the build that wrote them, and import them into a new cluster"
	}
	return Errorf(KindUnsupported, "%s has format version %d, but this build supports only version %d: %s", subject, version, supportedVersion, remedy)
}
