package monitor

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Usage is an amount of files.
type Usage struct {
	FileCount uint64      `json:"files"`
	Size      config.Size `json:"bytes"`
}

// RuleAlignment compares the files that a rule matches with their objectives.
type RuleAlignment struct {
	Name       string `json:"name"`
	Matched    Usage  `json:"matched"`
	Misaligned Usage  `json:"misaligned"`
}

// Alignment is the result of a survey of the whole namespace.
type Alignment struct {
	SurveyTime  time.Time       `json:"survey_time"`
	Total       Usage           `json:"total"`
	Misaligned  Usage           `json:"misaligned"`
	Unprotected Usage           `json:"unprotected"` // In fewer than two failure domains.
	Rules       []RuleAlignment `json:"rules"`
}

// CollectAlignment requests a survey from the first site that answers. In a large
// namespace it returns that site's previous survey, or nil if none has completed.
func CollectAlignment(ctx context.Context, endpoint *transport.Endpoint) *Alignment {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	probes := ProbeNodes(ctx, endpoint)
	for _, site := range endpoint.Config().Sites {
		if probes.IsRetired(site.ID) {
			continue
		}
		if response, err := requestPlacementStatus(ctx, endpoint, probes, site, &pb.PlacementStatusRequest{WithSurvey: true}); err == nil {
			return convertSurvey(response.GetSurvey(), time.Unix(0, response.GetSurveyTime()))
		}
	}
	return nil
}

func convertSurvey(survey *pb.Survey, surveyTime time.Time) *Alignment {
	if survey == nil {
		return nil
	}
	alignment := &Alignment{
		SurveyTime: surveyTime, Rules: []RuleAlignment{},
		Total: convertUsage(survey.GetTotal()), Misaligned: convertUsage(survey.GetMisaligned()), Unprotected: convertUsage(survey.GetUnprotected()),
	}
	for _, rule := range survey.GetRules() {
		alignment.Rules = append(alignment.Rules, RuleAlignment{rule.GetName(), convertUsage(rule.GetMatched()), convertUsage(rule.GetMisaligned())})
	}
	return alignment
}

func convertUsage(usage *pb.FileUsage) Usage {
	return Usage{FileCount: usage.GetFileCount(), Size: config.Size(usage.GetByteCount())}
}
