package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	ruleKeys = []string{
		"name", "match", "when", "place_on", "priority", "owner", "evict_origin",
		"confine_to", "exclude_from", "keep_versions", "keep_inline", "durability", "live", snapshotKey,
	}
	conditionKeys = []string{"older_than", "larger_than"}

	priorityByName       = map[string]Priority{"high": PriorityHigh, "normal": PriorityNormal, "low": PriorityLow}
	booleanByName        = map[string]bool{"true": true, "false": false, "yes": true, "no": false}
	siteDurabilityByName = map[string]bool{"site": true, "global": false}
)

type parser struct {
	document
	locationByName map[string]core.Location
	retired        core.LocationSet
	lineByRuleName map[string]int
	patternCount   int
	rules          []*Rule
}

// Parse compiles the YAML text of a policy. An error has core.KindInvalid and
// names the line and the cause. A blank source gives a nil Policy.
//
// A stored policy must remain valid after a site is retired, so Parse accepts
// retired sites and omits them from PlaceOn and Owner. A new policy must also
// pass CheckLocations.
func Parse(source []byte, sites []*pb.SiteInfo) (*Policy, error) {
	if len(source) > core.MaxPolicySize {
		return nil, core.Errorf(core.KindInvalid, "policy has %d bytes, the limit is %d", len(source), core.MaxPolicySize)
	}
	return ParseExcerpt(source, sites)
}

// ParseExcerpt is Parse for the result of BuildExcerpt, which can exceed core.MaxPolicySize.
func ParseExcerpt(source []byte, sites []*pb.SiteInfo) (*Policy, error) {
	var root yaml.Node
	if _, err := config.DecodeYAML(source, &root); err != nil {
		return nil, err
	}
	if len(root.Content) == 0 || isNull(root.Content[0]) {
		return nil, nil
	}
	p := newParser(sites)
	if err := visitMapping(root.Content[0], []string{"rules"}, p.parseRules); err != nil {
		return nil, err
	}
	return compileRules(p.rules), nil
}

// ParseCandidate is Parse followed by CheckLocations, for a policy that is about to be applied.
// It refuses a blank source, so that a truncated file cannot withdraw every rule.
func ParseCandidate(source []byte, sites []*pb.SiteInfo, hasBucket bool) (*Policy, error) {
	candidate, err := Parse(source, sites)
	if err != nil {
		return nil, err
	}
	if candidate == nil {
		return nil, config.NewLineError(1, `expected the key rules; write "rules: []" for a policy without rules`)
	}
	return candidate, cmp.Or(candidate.CheckExpandedSize(), candidate.CheckLocations(GetAvailableLocations(sites, hasBucket)))
}

// CheckExpandedSize fails if the patterns are too long for an excerpt or a stored tree walk. Parse accepts them, for a stored policy.
func (p *Policy) CheckExpandedSize() error {
	size := 0
	for _, rule := range p.Rules() {
		for _, segments := range rule.patterns {
			size += len(strings.Join(segments, "/"))
			if size > maxExpandedSize {
				return rule.newError("takes the policy's globs past the limit of %d bytes after alias and brace expansion", maxExpandedSize)
			}
		}
	}
	return nil
}

// GetAvailableLocations returns the unretired sites and, with hasBucket, the bucket.
func GetAvailableLocations(sites []*pb.SiteInfo, hasBucket bool) core.LocationSet {
	var available core.LocationSet
	for _, site := range sites {
		if !site.GetRetired() {
			available = available.With(core.Location(site.GetId()))
		}
	}
	if hasBucket {
		available = available.With(core.LocationBucket)
	}
	return available
}

func newParser(sites []*pb.SiteInfo) *parser {
	p := &parser{
		locationByName: map[string]core.Location{"bucket": core.LocationBucket},
		lineByRuleName: map[string]int{},
	}
	for _, site := range sites {
		name, location := strings.ToLower(site.GetName()), core.Location(site.GetId())
		if site.GetRetired() {
			p.retired = p.retired.With(location)
		}
		if !site.GetRetired() || p.locationByName[name] == 0 {
			p.locationByName[name] = location
		}
	}
	return p
}

func (p *parser) parseRules(_ string, node *yaml.Node) error {
	if isNull(node) {
		return nil
	}
	if node.Kind != yaml.SequenceNode {
		return config.NewLineError(node.Line, `rules: expected a list; start each rule with "- "`)
	}
	for _, element := range node.Content {
		if err := p.parseRule(element); err != nil {
			return err
		}
	}
	return nil
}

func formatDefaultName(ruleIndex int) string { return fmt.Sprintf("rule-%d", ruleIndex+1) }

func (p *parser) parseRule(node *yaml.Node) error {
	rule := &Rule{Name: formatDefaultName(len(p.rules)), Line: node.Line, settings: settings{allowed: core.AllLocations}}
	err := visitMapping(node, ruleKeys, func(key string, value *yaml.Node) error { return p.parseKey(rule, key, value) })
	if err != nil {
		return err
	}
	if line, exists := p.lineByRuleName[rule.Name]; exists {
		return rule.newError("has the same name as the rule at line %d", line)
	}
	p.lineByRuleName[rule.Name] = rule.Line
	if err := rule.validateKeys(); err != nil {
		return err
	}
	rule.placeOn &^= p.retired
	if p.retired.Contains(rule.owner.Location()) {
		rule.owner = 0
	}
	p.rules = append(p.rules, rule)
	return nil
}

func (p *parser) parseKey(rule *Rule, key string, node *yaml.Node) error {
	parse := func(text string) error { return p.parseValue(rule, key, text) }
	switch key {
	case "when":
		return visitMapping(node, conditionKeys, func(key string, value *yaml.Node) error { return p.parseKey(rule, key, value) })
	case snapshotKey:
		rule.hasSnapshot = true
		return visitMapping(node, snapshotKeys, func(key string, value *yaml.Node) error { return p.parseKey(rule, key, value) })
	case "match", "place_on", "confine_to", "exclude_from":
		return p.parseScalars(key, node, parse)
	}
	return p.parseScalar(key, node, parse)
}

// parseValue stores the value of key, or one element of its list, in rule.
func (p *parser) parseValue(rule *Rule, key, text string) (err error) {
	switch key {
	case "name":
		rule.Name = text
		return validateRuleName(text)
	case "match":
		patterns, err := parseGlob(text, MaxPatternCount-p.patternCount)
		p.patternCount += len(patterns)
		rule.patterns = append(rule.patterns, patterns...)
		return err
	case "older_than":
		return rule.olderThan.set(parseDuration(text))
	case "larger_than":
		size, err := config.ParseSize(text)
		return rule.largerThan.set(uint64(size), err)
	case "keep_versions":
		return rule.keepVersions.set(parseDuration(text))
	case "keep_inline":
		return rule.keepInline.set(parseDuration(text))
	case "every":
		rule.snapshot.Interval, err = parseDuration(text)
		return err
	case "keep":
		rule.snapshot.Retention, err = parseDuration(text)
		return err
	case "priority":
		return rule.priority.set(parseKeyword("value", text, priorityByName))
	case "evict_origin":
		return rule.evictOrigin.set(parseKeyword("value", text, booleanByName))
	case "live":
		return rule.live.set(parseKeyword("value", text, booleanByName))
	case "durability":
		return rule.siteDurability.set(parseKeyword("value", text, siteDurabilityByName))
	}
	return p.parseLocation(rule, key, text)
}

func (p *parser) parseLocation(rule *Rule, key, text string) error {
	location, err := parseKeyword("site", text, p.locationByName)
	if err != nil {
		return err
	}
	switch key {
	case "owner":
		if !location.IsSite() {
			return fmt.Errorf("%q is not a site", text)
		}
		rule.owner = core.SiteID(location)
	case "place_on":
		rule.placeOn = rule.placeOn.With(location)
	case "confine_to":
		rule.confineTo = rule.confineTo.With(location)
		rule.allowed = rule.confineTo
	case "exclude_from":
		rule.excludeFrom = rule.excludeFrom.With(location)
		rule.allowed = core.AllLocations.Without(core.LocationInline) &^ rule.excludeFrom
		return nil
	}
	rule.namedLocations = rule.namedLocations.With(location)
	return nil
}

// set stores the result of a parse function and returns its error.
func (o *optional[T]) set(value T, err error) error {
	*o = optional[T]{value: value, isSet: true}
	return err
}

// parseKeyword looks text up in valueByName, whose keys are in lower case.
func parseKeyword[T any](noun, text string, valueByName map[string]T) (T, error) {
	value, ok := valueByName[strings.ToLower(text)]
	if !ok {
		return value, fmt.Errorf("unknown %s %q, expected one of %s", noun, text, strings.Join(slices.Sorted(maps.Keys(valueByName)), ", "))
	}
	return value, nil
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := config.ParseDuration(text)
	return time.Duration(duration), err
}

func validateRuleName(name string) error {
	if len(name) > core.MaxNameLength || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("expected at most %d bytes and no control character", core.MaxNameLength)
	}
	return nil
}
