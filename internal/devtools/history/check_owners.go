package history

import (
	"path"
	"slices"
)

func (c *checker) indexOwners() {
	c.renamesBySource = groupOperations(c.operations, func(operation *Operation) string { return operation.Source })
	c.hostByDirectory = map[string]int{}
	for _, operation := range c.operations {
		if !operation.Kind.isRead() {
			c.hostByDirectory[path.Dir(operation.Path)] = operation.Host
		}
	}
}

// mayAffectOwner reports whether a site in outages may own a directory that operation changes, or hold one of its names.
func (c *checker) mayAffectOwner(operation *Operation, outages outageList) bool {
	return slices.ContainsFunc(outages, func(outage outage) bool {
		if c.mayOwnDirectory(outage, operation.Host) || c.mayHoldName(outage, operation.Path) {
			return true
		}
		sourceHost, isKnown := c.hostByDirectory[path.Dir(operation.Source)]
		if !isKnown {
			sourceHost = unknownClient
		}
		return operation.Source != "" && (c.mayOwnDirectory(outage, sourceHost) || c.mayHoldName(outage, operation.Source))
	})
}

// unknownClient stands for a client whose history is missing.
const unknownClient = -1

// mayOwnDirectory reports whether current affects the site of host, or a site that has inherited from it.
func (c *checker) mayOwnDirectory(current outage, host int) bool {
	owners := []string{c.siteByClient[host]}
	for _, earlier := range c.outages {
		if earlier.Retires && earlier.start <= current.end && slices.Contains(earlier.Locations, owners[len(owners)-1]) {
			owners = append(owners, earlier.Heir)
		}
	}
	return slices.ContainsFunc(current.Locations, func(location string) bool {
		return slices.Contains(owners, location) || isSite(location) && slices.Contains(owners, "")
	})
}

// mayHoldName reports whether current may have begun while its site had borrowed source. The owner of a
// rename's destination does so, and until it returns no other site can know whether it has moved the name.
// A site that is cut off in one direction can still borrow until the outage is known.
func (c *checker) mayHoldName(current outage, source string) bool {
	return slices.ContainsFunc(c.renamesBySource[source], func(rename *Operation) bool {
		return rename.Start <= current.start.add(CallTimeout) && current.start <= rename.End.add(VisibilityTimeout) && c.mayOwnDirectory(current, rename.Host)
	})
}
