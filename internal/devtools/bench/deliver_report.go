package bench

import (
	"cmp"
	"fmt"
	"io"
)

// DeliverReport is the result of RunDeliver. Unless noted, latencies run from the scheduled start.
type DeliverReport struct {
	Target    Target         `json:"target"`
	Offered   DeliverOptions `json:"offered"`
	Directory string         `json:"directory"` // Holds the run's files, relative to each client's directory.
	// AchievedFramesPerMinute divides the saved frames by the time until the last was saved.
	AchievedFramesPerMinute float64     `json:"achieved_frames_per_minute"`
	WrongReads              WrongReads  `json:"wrong_reads"`
	Load                    ClusterLoad `json:"load,omitzero"`

	Publish          LatencySummary `json:"publish"`            // From the manifest's create until the slowest site has read it.
	PublishScript    LatencySummary `json:"publish_script"`     // Until the publisher has finished every step.
	PublishOverFloor LatencySummary `json:"publish_over_floor"` // Publish minus each publish's floor.
	Watch            LatencySummary `json:"watch"`              // Until the change feed of the owning site has the manifest.
	FrameDelivery    LatencySummary `json:"frame_delivery"`     // Until the slowest site has read the manifest and its one frame.
	ShotDelivery     LatencySummary `json:"shot_delivery"`      // The same for a manifest that names a new shot.
	RerenderDelivery LatencySummary `json:"rerender_delivery"`  // The same for a shot whose previous generation is cached.
	FrameSave        LatencySummary `json:"frame_save"`         // Until close returns.
	FrameClose       LatencySummary `json:"frame_close"`        // The close call alone.
	CloseOverFloor   LatencySummary `json:"close_over_floor"`   // FrameClose minus its site's floor.
	Lookup           LatencySummary `json:"lookup"`
	Listing          LatencySummary `json:"listing"`
	LongListing      LatencySummary `json:"long_listing"` // With the attributes of each entry.
	Task             LatencySummary `json:"task"`         // A frame and then its log.
	Audit            LatencySummary `json:"audit"`        // Each read of the final verification, which is closed-loop.

	Farm   *FarmReport  `json:"farm,omitempty"`           // Nil unless the mix is MixFarm.
	Stages *StageReport `json:"publish_stages,omitempty"` // Nil unless meta nodes serve metrics.
	// Deliveries has the slowest site of each shot and re-render, slowest first.
	Deliveries []DeliveryTrace `json:"deliveries,omitempty"`
}

func (r *DeliverReport) listRows() []latencyRow {
	return append([]latencyRow{
		{"publish", r.Publish}, {"publish minus floor", r.PublishOverFloor}, {"publish script", r.PublishScript}, {"watch", r.Watch},
		{"frame delivery", r.FrameDelivery}, {"shot delivery", r.ShotDelivery}, {"re-render delivery", r.RerenderDelivery},
		{"frame save", r.FrameSave}, {"frame close", r.FrameClose}, {"close minus floor", r.CloseOverFloor},
		{"frame and log", r.Task}, {"lookup", r.Lookup}, {"listing", r.Listing}, {"long listing", r.LongListing}, {"final verification", r.Audit},
	}, r.Farm.listRows()...)
}

// CheckResults returns an error if the run had a wrong read or a miss.
func (r *DeliverReport) CheckResults() error {
	return cmp.Or(r.WrongReads.checkNone(), checkMisses(r.listRows()))
}

// WriteText prints the report, with tab-separated columns.
func (r *DeliverReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d sites, %d clients (%d kernel mounts), %v in %s\n",
		len(r.Target.Sites), r.Target.ClientCount, r.Target.KernelMountCount, r.Offered.Duration, r.Directory)
	fmt.Fprintf(writer, "The %s mix, %d bytes per frame, %d frames per shot: %.0f/min achieved, %.0f/min offered\n",
		r.Offered.Mix, r.Offered.FrameSize, r.Offered.ShotFrameCount, r.AchievedFramesPerMinute, r.Offered.FramesPerMinute)
	r.Load.writeText(writer)
	fmt.Fprintf(writer, "Wrong reads: %d stale, %d torn, %d dangling\n\n", r.WrongReads.Stale, r.WrongReads.Torn, r.WrongReads.Dangling)
	writeLatencyTable(writer, r.listRows())
	writeDeliveryTraces(writer, r.Deliveries)
	if r.Farm != nil {
		r.Farm.writeText(writer)
	}
	if r.Stages != nil {
		r.Stages.writeText(writer)
	}
}
