package metaclient

// UseInodeRange uses the rest of the newest range of l.
func (l *Lease) UseInodeRange() {
	for ; l != nil; l = l.extension.Load() {
		l.inodeCount.Add(l.grant.GetInodeCount())
	}
}
