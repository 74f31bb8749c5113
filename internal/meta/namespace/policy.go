package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

type compiledPolicy struct {
	digest      []byte
	rules       *policy.Policy
	lacksBucket bool
}

// lastCompiledPolicy memoizes policy.Parse, a pure function, across short-lived Views.
var lastCompiledPolicy atomic.Pointer[compiledPolicy]

// GetPolicy returns the compiled active policy. It is nil, which is valid, until one is applied.
func (v *View) GetPolicy() (*policy.Policy, error) { return finishRead(v, v.loadPolicy(), nil) }

func (v *View) readPolicy() *pb.PolicyEffect {
	return cmp.Or(readMessage[pb.PolicyEffect](v, tablePolicy.makeKey()), &pb.PolicyEffect{Document: &pb.PolicyDocument{}})
}

func (v *View) loadPolicy() *policy.Policy {
	digest := v.loadSettings().PolicyDigest
	if v.policy != nil || len(digest) == 0 {
		return v.policy
	}
	compiled := lastCompiledPolicy.Load()
	if compiled == nil || !bytes.Equal(compiled.digest, digest) {
		stored := v.readPolicy()
		rules, err := policy.Parse(stored.Document.GetSource(), stored.Sites)
		v.recordError(err)
		if v.err != nil {
			return nil
		}
		compiled = &compiledPolicy{digest: digest, rules: rules, lacksBucket: stored.LacksBucket}
		lastCompiledPolicy.Store(compiled)
	}
	v.policy = compiled.rules
	return v.policy
}

func (v *View) selectDurabilityRules() *policy.Policy {
	return v.loadPolicy().SelectRules((*policy.Rule).HasDurability)
}

func (n *inode) getPolicyAttributes() policy.Attributes {
	if n == nil {
		return policy.Attributes{}
	}
	return policy.Attributes{Size: n.Size, ModifyTime: n.ModifyTime, IsDirectory: n.isDirectory()}
}

// evaluatePath returns the objective that node, or a new file if it is nil, has at path.
func (v *View) evaluatePath(path string, node *inode, now int64) policy.Objective {
	return v.loadPolicy().Evaluate(path, node.getPolicyAttributes(), now)
}

func (v *View) getObjective(node *inode, now int64) policy.Objective {
	if v.loadPolicy() == nil {
		return v.evaluatePath("/", node, now) // Without rules, every path has the defaults.
	}
	return v.evaluateRules(v.loadPolicy(), node, node.getPolicyAttributes(), now)
}

// EvaluateRules is GetObjective for any policy.
func (v *View) EvaluateRules(rules *policy.Policy, id core.InodeID, now int64) (policy.Objective, error) {
	return readFromInode(v, id, func(node *inode) policy.Objective {
		return v.evaluateRules(rules, node, node.getPolicyAttributes(), now)
	})
}

func (v *View) evaluateRules(rules *policy.Policy, node *inode, attributes policy.Attributes, now int64) policy.Objective {
	if node.isLinked() && node.HardLinked {
		return rules.EvaluateEntries(v.scanScopes(rules, node), attributes, now)
	}
	objective := rules.Evaluate(v.getRulePath(node), attributes, now)
	if !node.isLinked() { // A move of its directory neither frees it from residency, nor adds a copy to it.
		atDeletion := rules.Evaluate(string(node.Deletion.Path), attributes, now)
		// No policy check can see that the rules of the two paths conflict. The present path then decides.
		if allowed := objective.Allowed & atDeletion.Allowed; v.hasEnoughLocations(allowed) {
			objective.Allowed, objective.PlaceOn = allowed, objective.PlaceOn&allowed
		}
		objective.Confined, objective.SiteDurability = objective.Confined || atDeletion.Confined, atDeletion.SiteDurability
	}
	return objective
}

// hasEnoughLocations reports whether a file can be stored within allowed.
func (v *View) hasEnoughLocations(allowed core.LocationSet) bool {
	missingCount := core.FailureDomainCount - (allowed & v.getActiveSites()).Len()
	return missingCount <= 0 || missingCount == 1 && allowed.Contains(core.LocationBucket) && !v.lacksBucket()
}

// lacksBucket is pb.PolicyEffect.LacksBucket of the active policy.
func (v *View) lacksBucket() bool {
	if compiled := lastCompiledPolicy.Load(); compiled != nil && bytes.Equal(compiled.digest, v.loadSettings().PolicyDigest) {
		return compiled.lacksBucket
	}
	return v.readPolicy().LacksBucket
}

// getRulePath returns the path by which rules match node, which has at most one name.
func (v *View) getRulePath(node *inode) string {
	if !node.isLinked() && !v.hasClusterVersion(core.ClusterVersion4) {
		return string(node.Deletion.Path)
	}
	return v.getPresentPath(node)
}

// newScopeReader returns a function that gives the scope of a directory. It matches each ancestor once, and builds no path.
func (v *View) newScopeReader(rules *policy.Policy) func(id uint64) policy.Scope {
	scopeByID := map[uint64]policy.Scope{rootInode: rules.GetScope("/")}
	return func(id uint64) policy.Scope {
		var unmatched []*inode
		scope, isMatched := scopeByID[id]
		for ; !isMatched && v.err == nil && len(unmatched) < maxAncestorCount; scope, isMatched = scopeByID[id] {
			directory := v.loadDirectory(id)
			unmatched, id = append(unmatched, directory), directory.Parent
		}
		for _, directory := range slices.Backward(unmatched) {
			scope = scope.EnterDirectory(string(directory.Name))
			scopeByID[directory.id] = scope
		}
		return scope
	}
}

// scanScopes yields each name of node with the scope of its directory.
func (v *View) scanScopes(rules *policy.Policy, node *inode) iter.Seq2[policy.Scope, string] {
	return func(yield func(policy.Scope, string) bool) {
		getScope := v.newScopeReader(rules)
		for _, link := range v.listLinks(node, core.MaxLinkCount) {
			if !yield(getScope(link.Parent), string(link.Name)) {
				return
			}
		}
	}
}

// GetAllowedLocations returns the Allowed of GetObjective. It reads one hard link per directory, because residency rules match whole trees.
func (v *View) GetAllowedLocations(id core.InodeID) (core.LocationSet, error) {
	return readFromInode(v, id, func(node *inode) core.LocationSet {
		if !node.isLinked() || !node.HardLinked || v.loadPolicy() == nil {
			return v.getObjective(node, 0).Allowed
		}
		allowed, getScope, prefix := core.AllLocations, v.newScopeReader(v.loadPolicy()), tableHardLink.makeKey(node.id)
		for key := v.findFirstKey(prefix, prefix); key != nil; {
			parent := getKeyNumber(key, 1)
			allowed &= getScope(parent).EvaluateEntry(string(getKeySuffix(key, 2)), node.getPolicyAttributes(), 0).Allowed
			key = v.findFirstKey(prefix, getPrefixEnd(tableHardLink.makeKey(node.id, parent)))
		}
		return allowed
	})
}

// ScanHardLinkedInodes yields each inode that has, or once had, several names. The next read of v reports a storage error.
func (v *View) ScanHardLinkedInodes() iter.Seq[core.InodeID] {
	return func(yield func(core.InodeID) bool) {
		var previousID uint64
		for key := range v.scanPrefix(tableHardLink.makeKey()) {
			id := getKeyNumber(key, 0)
			if id != previousID && !yield(core.InodeID(id)) {
				return
			}
			previousID = id
		}
	}
}

// GetObjective evaluates the active policy for all names of an inode, at time now.
func (v *View) GetObjective(id core.InodeID, now int64) (policy.Objective, error) {
	return readFromInode(v, id, func(node *inode) policy.Objective { return v.getObjective(node, now) })
}

// HasSiteDurability reports whether everything that mutation changes is under
// `durability: site`, so that it need not wait for a second site.
func (v *View) HasSiteDurability(mutation *pb.Mutation) (bool, error) {
	var result bool
	switch rename, commit := mutation.GetRenameEntry(), mutation.GetCommitFile(); {
	case v.loadPolicy() == nil:
	case rename != nil && (v.findChild(rename.Source).isDirectory() || v.findChild(rename.Destination).isDirectory()):
		result = v.isSiteDurableTree(rename.Source) && v.isSiteDurableTree(rename.Destination)
	case rename != nil:
		result = v.isSiteDurableLink(rename.Source) && v.isSiteDurableLink(rename.Destination)
	case commit.GetLink() != nil:
		result = v.isSiteDurableLink(commit.Link)
	default:
		node := v.findInode(cmp.Or(commit.GetInode(), mutation.GetFlush().GetInode(), mutation.GetRestoreVersion().GetInode()))
		result = node != nil && v.getObjective(node, 0).SiteDurability
	}
	return finishRead(v, result, nil)
}

func (v *View) isSiteDurableTree(link *pb.Link) bool {
	return v.findInode(link.GetParent()).isLinked() && v.loadPolicy().HasSiteDurabilityWithin(v.getPath(link))
}

func (v *View) isSiteDurableLink(link *pb.Link) bool {
	if node := v.findChild(link); node != nil {
		return v.getObjective(node, 0).SiteDurability
	}
	return v.findInode(link.GetParent()).isLinked() && v.evaluatePath(v.getPath(link), nil, 0).SiteDurability
}

func (p *planner) planApplyPolicy(request *pb.ApplyPolicy) error {
	if err := p.requireOwnership(p.findInode(rootInode)); err != nil {
		return err
	}
	sites := p.listSites()
	rules, err := policy.Parse(request.GetSource(), sites)
	if err != nil {
		return err
	}
	if err := rules.CheckLocations(p.getActiveSites().With(core.LocationBucket)); err != nil {
		return err
	}
	p.planSetPolicy(request.GetSource(), sites, rules, request.GetLacksBucket() && p.hasClusterVersion(core.ClusterVersion4))
	return nil
}

// planSetPolicy adds a revision of the policy. rules is source, compiled with sites.
func (p *planner) planSetPolicy(source []byte, sites []*pb.SiteInfo, rules *policy.Policy, lacksBucket bool) {
	active := p.readPolicy().Document
	p.outcome.PolicyRevision = active.GetRevision() + 1
	document := &pb.PolicyDocument{Revision: p.outcome.PolicyRevision, Source: source, ResidencyRevision: active.GetResidencyRevision()}
	if len(policy.SelectNewResidencyRules(p.loadPolicy(), rules).Rules()) > 0 {
		document.ResidencyRevision = document.Revision
	}
	p.addEffect(&pb.Effect{Change: &pb.Effect_SetPolicy{SetPolicy: &pb.PolicyEffect{Document: document, Sites: sites, LacksBucket: lacksBucket}}})
}

// compileWithSites returns the active policy with its site names resolved in sites, or nil if no name changes its meaning.
func (v *View) compileWithSites(sites []*pb.SiteInfo) (*policy.Policy, error) {
	stored := v.readPolicy()
	reusesName := func(added *pb.SiteInfo) bool {
		return slices.ContainsFunc(stored.Sites, func(known *pb.SiteInfo) bool { return strings.EqualFold(known.Name, added.Name) })
	}
	if !slices.ContainsFunc(sites[len(stored.Sites):], reusesName) {
		return nil, nil
	}
	rules, err := policy.Parse(stored.Document.GetSource(), sites)
	if err != nil || len(policy.Diff(v.loadPolicy(), rules).Rules()) == 0 {
		return nil, err
	}
	return rules, nil
}

// planPolicyRebinding makes the rules that name a retired site apply to the one of sites that has its name now.
func (p *planner) planPolicyRebinding(sites []*pb.SiteInfo) error {
	rules, err := p.compileWithSites(sites)
	if rules != nil {
		p.planSetPolicy(p.readPolicy().Document.GetSource(), sites, rules, p.lacksBucket())
	}
	return err
}

func (v *View) listSitesAfter(addition *pb.AddSite) []*pb.SiteInfo {
	return append(v.listSites(), &pb.SiteInfo{Id: addition.GetSite(), Name: addition.GetName()})
}

// CheckSiteAddition fails if a residency rule names the site, and the cluster version is too low to apply that rule to it.
func (v *View) CheckSiteAddition(addition *pb.AddSite) error {
	rules, err := v.compileWithSites(v.listSitesAfter(addition))
	if len(policy.SelectNewResidencyRules(v.loadPolicy(), rules).Rules()) > 0 {
		err = v.requireClusterVersion("adding a site that a residency rule names", core.ClusterVersion4)
	}
	return cmp.Or(v.err, err)
}

func (t *transaction) setPolicy(effect *pb.PolicyEffect) {
	value := t.encodeMessage(effect)
	digest := sha256.Sum256(value)
	t.writeBytes(tablePolicy.makeKey(), value)
	t.loadSettings().PolicyDigest, t.policy = digest[:], nil
	t.publishSettings()
}
