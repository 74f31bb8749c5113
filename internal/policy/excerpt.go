package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// versionByKey has the cluster version that added each rule key, for those that not every supported build can parse.
var versionByKey = map[string]core.ClusterVersion{"live": core.ClusterVersion3}

// Recipient is a client that gets the text of a policy.
type Recipient struct {
	// Subtree is the absolute path to which its certificate is confined, or empty.
	Subtree string
	// Version is the highest cluster version that its build supports.
	Version core.ClusterVersion
}

// BuildExcerpt returns source, which Parse must accept, without the keys that recipient cannot parse and the patterns
// that cannot match in its subtree. A rule that is left without a pattern or an effect is omitted. Within the
// subtree, the remaining keys evaluate as in source. Comments and anchors are dropped, since they can name other trees.
func BuildExcerpt(source []byte, recipient Recipient) ([]byte, error) {
	rules, err := decodeRuleNodes(source)
	if _, version := findNewestKey(rules); err != nil || recipient.Subtree == "" && recipient.Version >= version {
		return source, err
	}
	selected := &yaml.Node{Kind: yaml.SequenceNode}
	for index, rule := range rules {
		if excerpt := recipient.excerptRule(rule, index); excerpt != nil {
			selected.Content = append(selected.Content, excerpt)
		}
	}
	return yaml.Marshal(&yaml.Node{
		Kind: yaml.MappingNode, Content: []*yaml.Node{newStringNode("rules"), selected},
		HeadComment: "An excerpt for this client's certificate and release. Applying it would withdraw the rest of the policy.",
	})
}

// CheckClusterVersion fails unless every node of a cluster at clusterVersion can parse source,
// which Parse must accept, and every supported client can parse its excerpt.
func CheckClusterVersion(source []byte, clusterVersion core.ClusterVersion) error {
	rules, err := decodeRuleNodes(source)
	key, version := findNewestKey(rules)
	if key == nil {
		return err
	}
	if err := core.RequireClusterVersion(fmt.Sprintf("line %d: key %q", key.Line, key.Value), clusterVersion, version); err != nil {
		return err
	}
	excerpt, err := BuildExcerpt(source, Recipient{Version: core.MinClusterVersion})
	if len(excerpt) > core.MaxPolicySize {
		return core.Errorf(core.KindInvalid, "policy has %d bytes after alias expansion, the limit is %d", len(excerpt), core.MaxPolicySize)
	}
	return err
}

func decodeRuleNodes(source []byte) ([]*yaml.Node, error) {
	var root struct{ Rules yaml.Node }
	_, err := config.DecodeYAML(source, &root)
	return root.Rules.Content, err
}

// findNewestKey returns nil if no key of rules is in versionByKey.
func findNewestKey(rules []*yaml.Node) (key *yaml.Node, version core.ClusterVersion) {
	for _, rule := range rules {
		for entry := range slices.Chunk(resolveAlias(rule).Content, 2) {
			if versionByKey[entry[0].Value] > version {
				key, version = entry[0], versionByKey[entry[0].Value]
			}
		}
	}
	return key, version
}

// excerptRule returns nil for a rule to omit. The result always has a name, because the default depends on index.
func (r Recipient) excerptRule(rule *yaml.Node, index int) *yaml.Node {
	name, globs := newStringNode(formatDefaultName(index)), &yaml.Node{Kind: yaml.SequenceNode}
	excerpt := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle, Content: []*yaml.Node{newStringNode("name"), name, newStringNode("match"), globs}}
	hasEffect := false
	for entry := range slices.Chunk(copyValues(rule).Content, 2) {
		switch key, value := entry[0].Value, entry[1]; {
		case key == "name":
			name.Value = value.Value
		case key == "match":
			globs.Content = r.selectGlobs(value)
		case versionByKey[key] <= r.Version:
			excerpt.Content, hasEffect = append(excerpt.Content, entry...), hasEffect || key != "when"
		}
	}
	if !hasEffect || len(globs.Content) == 0 {
		return nil
	}
	return excerpt
}

// selectGlobs returns those of a glob or a list of globs that can match in the subtree, without the brace alternatives that cannot.
func (r Recipient) selectGlobs(node *yaml.Node) (selected []*yaml.Node) {
	parts := node.Content
	if node.Kind == yaml.ScalarNode {
		glob := strings.TrimSpace(node.Value)
		patterns, _ := parseGlob(glob, MaxPatternCount)
		switch len(slices.DeleteFunc(patterns, func(pattern []string) bool { return !canMatchWithin(pattern, r.Subtree) })) {
		case 0:
			return nil
		case len(patterns):
			return []*yaml.Node{node}
		}
		for _, alternative := range expandFirstBrace(glob) {
			parts = append(parts, newStringNode(alternative))
		}
	}
	for _, part := range parts {
		selected = append(selected, r.selectGlobs(part)...)
	}
	return selected
}

// CanMatchWithin reports whether one of the rule's patterns can match the absolute path subtree or a path below it.
func (r *Rule) CanMatchWithin(subtree string) bool {
	return slices.ContainsFunc(r.patterns, func(pattern []string) bool { return canMatchWithin(pattern, subtree) })
}

func canMatchWithin(pattern []string, subtree string) bool {
	for index, name := range core.SplitPath(subtree) {
		if index < len(pattern) && pattern[index] == recursiveSegment {
			break
		}
		if index == len(pattern) || !doublestar.MatchUnvalidated(pattern[index], name) {
			return false
		}
	}
	return true
}

// copyValues returns node without aliases, anchors and comments.
func copyValues(node *yaml.Node) *yaml.Node {
	node = resolveAlias(node)
	copied := &yaml.Node{Kind: node.Kind, Tag: node.Tag, Value: node.Value}
	for _, child := range node.Content {
		copied.Content = append(copied.Content, copyValues(child))
	}
	return copied
}

func newStringNode(value string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: value}
}
