package monitor

import (
	"context"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Usage is an amount of files.
type Usage struct {
	FileCount uint64      `json:"files"`
	Size      config.Size `json:"bytes"`
}

func (u Usage) String() string {
	return english.Plural(int(u.FileCount), "file", "") + ", " + u.Size.String()
}

// RuleAlignment compares the files that a rule matches with their objectives.
type RuleAlignment struct {
	Name       string `json:"name"`
	Matched    Usage  `json:"matched"`
	Misaligned Usage  `json:"misaligned"`
}

// Alignment is the result of a survey of the whole namespace.
type Alignment struct {
	Site         string          `json:"site"`                    // The site that surveyed.
	MissingSites []string        `json:"missing_sites,omitempty"` // The sites whose latest changes it lacks.
	SurveyTime   time.Time       `json:"survey_time"`
	Total        Usage           `json:"total"`
	Misaligned   Usage           `json:"misaligned"`
	Unprotected  Usage           `json:"unprotected"` // In fewer than two failure domains.
	Rules        []RuleAlignment `json:"rules"`
}

// CollectAlignment requests a survey from the best connected site that answers. In a large
// namespace it returns that site's previous survey, or nil if none has completed.
func CollectAlignment(ctx context.Context, endpoint *transport.Endpoint) *Alignment {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	probes := ProbeNodes(ctx, endpoint)
	for _, view := range probes.SelectViews(endpoint.Config()) {
		if response, err := requestPlacementStatus(ctx, endpoint, probes, view.Site, &pb.PlacementStatusRequest{WithSurvey: true}); err == nil {
			return convertSurvey(view, response.GetSurvey(), time.Unix(0, response.GetSurveyTime()))
		}
	}
	return nil
}

func convertSurvey(view View, survey *pb.Survey, surveyTime time.Time) *Alignment {
	if survey == nil {
		return nil
	}
	alignment := &Alignment{
		Site: view.Site.Name, MissingSites: view.MissingSites, SurveyTime: surveyTime, Rules: []RuleAlignment{},
		Total: ConvertUsage(survey.GetTotal()), Misaligned: ConvertUsage(survey.GetMisaligned()), Unprotected: ConvertUsage(survey.GetUnprotected()),
	}
	for _, rule := range survey.GetRules() {
		alignment.Rules = append(alignment.Rules, RuleAlignment{rule.GetName(), ConvertUsage(rule.GetMatched()), ConvertUsage(rule.GetMisaligned())})
	}
	return alignment
}

// ConvertUsage accepts nil.
func ConvertUsage(usage *pb.FileUsage) Usage {
	return Usage{FileCount: usage.GetFileCount(), Size: config.Size(usage.GetByteCount())}
}
