package namespace

import "github.com/tallowmere/shotfs/internal/core"

// The only site keeps acknowledging changes through its archive while a second site copies the namespace.
// Package protocol ends that before the new site serves.

// awaitsSecondSite is false for a backup from that time once it has a record of the new site.
func (v *View) awaitsSecondSite() bool {
	if !v.loadLocalState().AwaitsSecondSite {
		return false
	}
	vector, streamCount := v.readVector(), 0
	for site := range v.getActiveSites().All() {
		if vector.Get(core.SiteID(site)) > 0 {
			streamCount++
		}
	}
	return streamCount <= 1 && v.getActiveSites().Len() > 1
}

// lacksSecondSite reports whether durable changes wait for no other site.
func (v *View) lacksSecondSite() bool { return v.getActiveSites().Len() == 1 || v.awaitsSecondSite() }

func (t *transaction) setAwaitsSecondSite(awaitsSecondSite bool) {
	t.loadLocalState().AwaitsSecondSite = awaitsSecondSite
	t.writeLocalState()
	t.result.ControlChanged = true
}
