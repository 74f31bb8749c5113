package policy

import (
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// BuildExcerpt returns source, which Parse must accept, without the patterns that cannot match in the absolute path
// subtree. A rule that is left without a pattern or an effect is omitted. Within subtree, the remaining rules
// evaluate as in source. Comments and anchors are dropped, since they can name other trees.
//
// It also omits the keys that a build whose highest cluster version is version would refuse. If
// subtree is empty and there is no such key, it returns source.
func BuildExcerpt(source []byte, subtree string, version core.ClusterVersion) ([]byte, error) {
	var root struct{ Rules yaml.Node }
	if _, err := config.DecodeYAML(source, &root); err != nil {
		return nil, err
	}
	if subtree == "" && !slices.ContainsFunc(root.Rules.Content, func(rule *yaml.Node) bool { return hasUnknownKey(rule, version) }) {
		return source, nil
	}
	selected := &yaml.Node{Kind: yaml.SequenceNode}
	for index, rule := range root.Rules.Content {
		if excerpt := excerptRule(rule, index, subtree, version); excerpt != nil {
			selected.Content = append(selected.Content, excerpt)
		}
	}
	return yaml.Marshal(&yaml.Node{
		Kind: yaml.MappingNode, Content: []*yaml.Node{newStringNode("rules"), selected},
		HeadComment: "An excerpt for this client's certificate and release. Applying it would withdraw the rest of the policy.",
	})
}

func isKnownKey(key string, version core.ClusterVersion) bool {
	return key != snapshotKey || version >= core.ClusterVersion5
}

func hasUnknownKey(rule *yaml.Node, version core.ClusterVersion) bool {
	for entry := range slices.Chunk(resolveAlias(rule).Content, 2) {
		if !isKnownKey(entry[0].Value, version) {
			return true
		}
	}
	return false
}

// excerptRule returns nil for a rule to omit. The result always has a name, because the default depends on index.
func excerptRule(rule *yaml.Node, index int, subtree string, version core.ClusterVersion) *yaml.Node {
	name, globs := newStringNode(formatDefaultName(index)), &yaml.Node{Kind: yaml.SequenceNode}
	excerpt := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle, Content: []*yaml.Node{newStringNode("name"), name, newStringNode("match"), globs}}
	hasEffect := false
	for entry := range slices.Chunk(copyValues(rule).Content, 2) {
		switch key, value := entry[0].Value, entry[1]; key {
		case "name":
			name.Value = value.Value
		case "match":
			globs.Content = selectGlobs(value, subtree)
		default:
			if isKnownKey(key, version) {
				excerpt.Content, hasEffect = append(excerpt.Content, entry...), hasEffect || key != "when"
			}
		}
	}
	if !hasEffect || len(globs.Content) == 0 {
		return nil
	}
	return excerpt
}

// selectGlobs returns those of a glob or a list of globs that can match in subtree, without the brace alternatives that cannot.
func selectGlobs(node *yaml.Node, subtree string) (selected []*yaml.Node) {
	parts := node.Content
	if node.Kind == yaml.ScalarNode {
		glob := strings.TrimSpace(node.Value)
		patterns, _ := parseGlob(glob, MaxPatternCount)
		switch len(slices.DeleteFunc(patterns, func(pattern []string) bool { return !canMatchWithin(pattern, subtree) })) {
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
		selected = append(selected, selectGlobs(part, subtree)...)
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
