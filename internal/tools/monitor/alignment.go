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

	underReplicated Usage
	isOutdated      bool
}

// CollectAlignment requests a survey from the best connected site that answers. In a large
// namespace it returns that site's previous survey, or nil if none has completed.
func CollectAlignment(ctx context.Context, endpoint *transport.Endpoint) *Alignment {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	probes := ProbeNodes(ctx, endpoint)
	for _, view := range probes.SelectViews(endpoint.Config()) {
		if response, err := requestPlacementStatus(ctx, endpoint, probes, view.Site, &pb.PlacementStatusRequest{WithSurvey: true}); err == nil {
			return convertSurvey(view, response)
		}
	}
	return nil
}

func convertSurvey(view View, response *pb.PlacementStatus) *Alignment {
	survey, surveyTime := response.GetSurvey(), time.Unix(0, response.GetSurveyTime())
	if survey == nil {
		return nil
	}
	alignment := &Alignment{
		Site: view.Site.Name, MissingSites: view.MissingSites, SurveyTime: surveyTime, Rules: []RuleAlignment{},
		Total: ConvertUsage(survey.GetTotal()), Misaligned: ConvertUsage(survey.GetMisaligned()), Unprotected: ConvertUsage(survey.GetUnprotected()),
		underReplicated: GetUnderReplicatedUsage(survey), isOutdated: response.GetSurveyOutdated(),
	}
	for _, rule := range survey.GetRules() {
		alignment.Rules = append(alignment.Rules, RuleAlignment{rule.GetName(), ConvertUsage(rule.GetMatched()), ConvertUsage(rule.GetMisaligned())})
	}
	return alignment
}

// GetUnderReplicatedUsage returns the unprotected files of survey that `durability: site` does not cover.
func GetUnderReplicatedUsage(survey *pb.Survey) Usage {
	unprotected, permitted := ConvertUsage(survey.GetUnprotected()), ConvertUsage(survey.GetSiteDurability())
	return Usage{FileCount: unprotected.FileCount - permitted.FileCount, Size: unprotected.Size - permitted.Size}
}

// AddAlignmentProblems adds a problem unless alignment, which may be nil, shows that every file is protected.
func (s *Status) AddAlignmentProblems(alignment *Alignment) {
	switch {
	case alignment != nil && alignment.underReplicated.FileCount > 0:
		s.addProblemf("in fewer than two locations, outside `durability: site`: %s", alignment.underReplicated)
	case alignment == nil || alignment.isOutdated:
		s.addProblemf("the survey of unprotected files under the current policy and locations has not completed")
	}
}

// ConvertUsage accepts nil.
func ConvertUsage(usage *pb.FileUsage) Usage {
	return Usage{FileCount: usage.GetFileCount(), Size: config.Size(usage.GetByteCount())}
}
