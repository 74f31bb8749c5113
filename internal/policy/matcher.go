package policy

import (
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	recursiveSegment = "**"
	metacharacters   = `*?[]\`
)

// node is a state of one nondeterministic automaton over path segments that all
// rules share. A path costs time in proportion to the rules that can still match
// it, not to the size of the policy.
type node struct {
	literalChildren  map[string]*node
	wildcardChildren map[string]*node
	// byPrefix and bySuffix partition wildcardChildren by their longer literal end.
	byPrefix, bySuffix affixIndex
	recursiveChild     *node
	// isRecursive marks the state after "**", which consumes any segment and remains active.
	isRecursive bool
	// ruleIndexes are the rules with a pattern that ends in this state.
	ruleIndexes []int
	// forbiddenBelow are the locations that a rule ending in this state or a later one forbids.
	forbiddenBelow core.LocationSet
	// retentionRuleIndexes are the rules with keep_versions that end in this state or a later one.
	retentionRuleIndexes []int
}

type wildcardEdge struct {
	segment, prefix, suffix string
	// isSingleStar reports that segment is prefix, "*" and suffix, which needs no glob matcher.
	isSingleStar bool
	child        *node
}

func (e *wildcardEdge) matchesName(name string) bool {
	if len(name) < len(e.prefix)+len(e.suffix) || !strings.HasPrefix(name, e.prefix) || !strings.HasSuffix(name, e.suffix) {
		return false
	}
	return e.isSingleStar || doublestar.MatchUnvalidated(e.segment, name)
}

// affixIndex finds the wildcard segments that have a given literal prefix or suffix.
type affixIndex struct {
	lengths      []int // The distinct key lengths of edgesByAffix.
	edgesByAffix map[string][]*wildcardEdge
}

func (x *affixIndex) addEdge(affix string, edge *wildcardEdge) {
	if x.edgesByAffix == nil {
		x.edgesByAffix = map[string][]*wildcardEdge{}
	}
	if !slices.Contains(x.lengths, len(affix)) {
		x.lengths = append(x.lengths, len(affix))
	}
	x.edgesByAffix[affix] = append(x.edgesByAffix[affix], edge)
}

func compileRules(rules []*Rule) *Policy {
	root := &node{}
	for index, rule := range rules {
		for _, segments := range rule.patterns {
			state := root
			state.addReachableRule(index, rule)
			for _, segment := range segments {
				state = state.addChild(segment)
				state.addReachableRule(index, rule)
			}
			state.ruleIndexes = append(state.ruleIndexes, index)
		}
	}
	return &Policy{rules: rules, root: root}
}

func (n *node) addReachableRule(index int, rule *Rule) {
	n.forbiddenBelow |= core.AllLocations &^ rule.allowed
	if rule.HasRetention() {
		n.retentionRuleIndexes = append(n.retentionRuleIndexes, index)
	}
}

// addChild returns the state after segment, creating it if necessary.
func (n *node) addChild(segment string) *node {
	if segment == recursiveSegment {
		if n.recursiveChild == nil {
			n.recursiveChild = &node{isRecursive: true}
		}
		return n.recursiveChild
	}
	children := &n.wildcardChildren
	if isLiteral(segment) {
		children = &n.literalChildren
	}
	if child := (*children)[segment]; child != nil {
		return child
	}
	if *children == nil {
		*children = map[string]*node{}
	}
	child := &node{}
	(*children)[segment] = child
	if !isLiteral(segment) {
		prefix, suffix := getAffixes(segment)
		edge := &wildcardEdge{segment: segment, prefix: prefix, suffix: suffix, isSingleStar: segment == prefix+"*"+suffix, child: child}
		if len(prefix) > len(suffix) {
			n.byPrefix.addEdge(prefix, edge)
		} else {
			n.bySuffix.addEdge(suffix, edge)
		}
	}
	return child
}

func (n *node) canConsumeSegment() bool {
	return n.isRecursive || len(n.literalChildren) > 0 || len(n.wildcardChildren) > 0
}

func isLiteral(segment string) bool { return !strings.ContainsAny(segment, metacharacters) }

// getAffixes returns the text with which every match of a wildcard segment starts and ends.
func getAffixes(segment string) (prefix, suffix string) {
	return segment[:strings.IndexAny(segment, metacharacters)], segment[strings.LastIndexAny(segment, metacharacters)+1:]
}

// advanceStates appends to next the states that follow states after name.
func advanceStates(next, states []*node, name string, isDirectory bool) []*node {
	for _, state := range states {
		if state.isRecursive {
			next = addState(next, state, isDirectory)
		}
		if child := state.literalChildren[name]; child != nil {
			next = addState(next, child, isDirectory)
		}
		for _, length := range state.byPrefix.lengths {
			if length <= len(name) {
				next = followEdges(next, state.byPrefix.edgesByAffix[name[:length]], name, isDirectory)
			}
		}
		for _, length := range state.bySuffix.lengths {
			if length <= len(name) {
				next = followEdges(next, state.bySuffix.edgesByAffix[name[len(name)-length:]], name, isDirectory)
			}
		}
	}
	return next
}

func followEdges(next []*node, edges []*wildcardEdge, name string, isDirectory bool) []*node {
	for _, edge := range edges {
		if edge.matchesName(name) {
			next = addState(next, edge.child, isDirectory)
		}
	}
	return next
}

// addState adds state to a set. After a directory "**" may match no segment, so
// "/a/**" matches the directory /a but not a file of that name.
func addState(states []*node, state *node, isDirectory bool) []*node {
	// Only a recursive state has two incoming edges, and so can be a duplicate.
	if !state.isRecursive || !slices.Contains(states, state) {
		states = append(states, state)
	}
	if child := state.recursiveChild; isDirectory && child != nil && !slices.Contains(states, child) {
		states = append(states, child)
	}
	return states
}

func appendRuleIndexes(ruleIndexes []int, states []*node) []int {
	for _, state := range states {
		ruleIndexes = append(ruleIndexes, state.ruleIndexes...)
	}
	return ruleIndexes
}
