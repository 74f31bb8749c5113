package mount

// isLiveLocked reports whether the file of n is saved while it grows, and when its writer is killed.
func (fs *fileSystem) isLiveLocked(n *node) bool { return fs.client.IsLivePath(n.getPath()) }
