package bench

import (
	"math"
	"time"
)

const (
	// burstShare of the frames go to the first site, on top of its equal share of the rest: 79% with six sites.
	burstShare         = 0.75
	rerenderGeneration = 2
)

// FarmOptions are the options of MixFarm alone.
type FarmOptions struct {
	// One render in ReadPeriod is delivered: to one other site or, with ReadsEverywhere, to all.
	ReadPeriod      int  `json:"read_period"`
	ReadsEverywhere bool `json:"reads_everywhere"`
	// Every second delivered render repeats a shot that was delivered at least RerenderDelay earlier, unless that is zero.
	RerenderDelay time.Duration `json:"rerender_delay_nanoseconds"`
	// RerendersAll extends that to the renders that are not delivered, so half of all saves replace a frame.
	RerendersAll bool `json:"rerenders_all,omitempty"`
	// The final verification reads one shot in AuditPeriod.
	AuditPeriod int `json:"audit_period"`
}

// renderPlan is what one site renders, and when. Every worker derives the same plans from the options,
// so workers need no channel but the file system. A render is one generation of one shot. Renders follow
// each other, and a shot has the index of its first render.
type renderPlan struct {
	FarmOptions

	site            *siteState
	sequenceIndex   int
	framesPerSecond float64
	frameCount      int // Of all renders. The last render may be incomplete.
	shotFrameCount  int
}

func (r *deliverRun) listRenderPlans() (plans []renderPlan) {
	for _, site := range r.sites {
		plan := renderPlan{FarmOptions: r.options.Farm, site: site, sequenceIndex: site.index, shotFrameCount: r.options.ShotFrameCount}
		share := (1 - burstShare) / float64(len(r.sites))
		if site.index == 0 {
			plan.sequenceIndex, share = len(r.sites), share+burstShare
		}
		plan.framesPerSecond = share * r.options.FramesPerMinute / 60
		plan.frameCount = int(math.Round(plan.framesPerSecond * r.options.Duration.Seconds()))
		plans = append(plans, plan)
	}
	return plans
}

func (p renderPlan) countRenders() int {
	return (p.frameCount + p.shotFrameCount - 1) / p.shotFrameCount
}

// getRender returns the frames of the render with the given index.
func (p renderPlan) getRender(index int) frameRange {
	render := frameRange{Count: min(p.shotFrameCount, p.frameCount-index*p.shotFrameCount), Generation: 1}
	isRepeated := p.RerenderDelay > 0 && index/p.ReadPeriod%2 == 1 && (p.RerendersAll || index%p.ReadPeriod == 0)
	if earlier := index - p.countRerenderPeriods()*p.ReadPeriod; isRepeated && earlier >= 0 {
		index, render.Generation = earlier, rerenderGeneration
	}
	render.First = frameID{Sequence: p.sequenceIndex, Number: index * p.shotFrameCount}
	return render
}

// countRerenderPeriods returns the deliveries from a shot to its re-render. The number is odd,
// so it leads from each odd delivery to an even one, which is never a re-render itself.
func (p renderPlan) countRerenderPeriods() int {
	return int(math.Ceil(p.RerenderDelay.Seconds()*p.framesPerSecond/float64(p.shotFrameCount*p.ReadPeriod))) | 1
}

// getDeliveryTurn numbers the delivered shots without gaps. A re-render has the
// number of its shot, so it goes to the same reader and meets that one's caches.
func (p renderPlan) getDeliveryTurn(render frameRange) int {
	deliveryIndex := render.First.Number / p.shotFrameCount / p.ReadPeriod
	if p.RerenderDelay == 0 {
		return deliveryIndex
	}
	earlierRerenderCount := max(0, deliveryIndex-p.countRerenderPeriods()+1) / 2
	return deliveryIndex - earlierRerenderCount
}

func (p renderPlan) isDelivered(renderIndex int) bool {
	return renderIndex%p.ReadPeriod == 0 && p.getRender(renderIndex).Count == p.shotFrameCount
}

// getLastStart returns the scheduled start of a complete render's last frame, from the start of the load.
func (p renderPlan) getLastStart(renderIndex int) time.Duration {
	return time.Duration(float64((renderIndex+1)*p.shotFrameCount-1) / p.framesPerSecond * float64(time.Second))
}

// chooseReader gives consecutive turns to the other sites in rotation. It also returns the turn's number at that site.
func (p renderPlan) chooseReader(turn, siteCount int) (siteIndex, siteTurn int) {
	return (p.site.index + 1 + turn%(siteCount-1)) % siteCount, turn/(siteCount-1) + p.site.index
}
