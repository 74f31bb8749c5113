package namespace

// GetRecoveryMarker returns a number that changes at the end of each recovery of this site.
func (v *View) GetRecoveryMarker() (uint64, error) {
	return finishRead(v, v.loadLocalState().GetMinimumLeaseNumber(), nil)
}
