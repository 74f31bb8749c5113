package history

import "slices"

func (o outage) isOffline() bool { return !o.OfflineTime.IsZero() }

// markOfflineLosses makes the changes indeterminate that a site acknowledged in offline mode, if it lost its
// state before the mode ended. Any of them that another site has seen must still survive, whole and in order.
func (c *checker) markOfflineLosses() {
	c.unprotectedStages = map[string]bool{}
	for index, operation := range c.operations {
		if operation.isOK() && !operation.Kind.isRead() &&
			c.outages.selectDuring(operation).affectsLocation(operation.Site, outage.isOffline, func(o outage) bool {
				return o.LosesState && (o.OfflineRequestTime.IsZero() || !c.isBefore(operation.End, convertTime(o.OfflineRequestTime)))
			}) {
			unprotected := *operation
			unprotected.Outcome, unprotected.Error, unprotected.isUnprotected = OutcomePending, "acknowledged in offline mode", true
			c.operations[index] = &unprotected
			if operation.Kind == KindStage {
				c.unprotectedStages[operation.Path] = true
			}
		}
	}
}

// mustSucceedOffline reports whether operation saves or publishes in its client's own directory, in offline mode.
func (l outageList) mustSucceedOffline(operation *Operation) bool {
	return !operation.isUnprotected && operation.Host == operation.Client && slices.Contains([]Kind{KindSave, KindStage, KindPublish}, operation.Kind) &&
		l.affectsLocation(operation.Site, outage.isOffline, func(o outage) bool { return convertTime(o.OfflineTime) < operation.Start })
}
