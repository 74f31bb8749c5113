// Package deploy prepares the files of a cluster on real machines: the first
// configuration, and the bundle of files that each machine needs.
package deploy

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	configFileName      = "shotfs.yaml"
	credentialsFileName = "bucket-credentials.yaml"
	dataRootDirectory   = "/var/lib/shotfs"
	maxVoterCount       = 5
)

var portsByRole = map[config.Role]struct{ service, metrics string }{
	config.RoleMeta:   {"7410", "7411"},
	config.RoleVolume: {"7420", "7421"},
}

// Plan describes a new cluster.
type Plan struct {
	Sites     []string // Each is NAME=HOST,HOST,...
	BucketURL string   // https://HOST[:PORT]/BUCKET, or empty for no bucket.
}

// WriteConfig creates the configuration file at path, and an empty credentials
// file for the bucket. It replaces neither.
func (p Plan) WriteConfig(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return core.Errorf(core.KindInvalid, "%s already exists: edit it to change the cluster", path)
	}
	draft, err := p.buildConfig()
	if err != nil {
		return err
	}
	content, err := config.EncodeYAML(draft)
	if err != nil {
		return err
	}
	cluster, err := config.Parse(content, path)
	if err != nil {
		return fmt.Errorf("the generated configuration is invalid: %w", err)
	}
	if cluster.GetLocations().Len() < 2 {
		return core.Errorf(core.KindInvalid, "every save needs two locations: add a second site or a bucket")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if cluster.Bucket != nil {
		_, err = os.Lstat(cluster.Bucket.CredentialsFile)
		if errors.Is(err, os.ErrNotExist) {
			err = config.WriteYAML(cluster.Bucket.CredentialsFile, config.BucketCredentials{}, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return renameio.WriteFile(path, content, 0o644)
}

func (p Plan) buildConfig() (*config.Cluster, error) {
	draft := &config.Cluster{Version: config.FormatVersion, Bandwidth: config.DefaultBandwidth}
	for index, description := range p.Sites {
		site, err := buildSite(core.SiteID(index+1), description)
		if err != nil {
			return nil, err
		}
		draft.Sites = append(draft.Sites, site)
	}
	if p.BucketURL == "" {
		return draft, nil
	}
	location, err := url.Parse(strings.TrimSuffix(p.BucketURL, "/"))
	if err != nil || location.Host == "" || location.User != nil || strings.Count(location.Path, "/") != 1 {
		return nil, core.Errorf(core.KindInvalid, "invalid bucket URL: expected https://HOST[:PORT]/BUCKET")
	}
	draft.Bucket = &config.Bucket{
		Endpoint:        location.Scheme + "://" + location.Host,
		Name:            location.Path[1:],
		CredentialsFile: credentialsFileName,
	}
	return draft, nil
}

// buildSite puts a volume on every host, and meta nodes on an odd number of the first hosts.
func buildSite(id core.SiteID, description string) (config.Site, error) {
	name, hostList, _ := strings.Cut(description, "=")
	hosts := strings.Fields(strings.ReplaceAll(hostList, ",", " "))
	if len(hosts) == 0 {
		return config.Site{}, core.Errorf(core.KindInvalid, "invalid site %q: expected NAME=HOST,HOST,HOST", description)
	}
	name, err := config.NormalizeSiteName(name)
	if err != nil {
		return config.Site{}, err
	}
	voterCount := min(maxVoterCount, (len(hosts)-1)|1)
	nodes := append(buildNodes(name, config.RoleMeta, hosts[:voterCount]), buildNodes(name, config.RoleVolume, hosts)...)
	return config.Site{ID: id, Name: name, Nodes: nodes}, nil
}

func buildNodes(site string, role config.Role, hosts []string) []config.Node {
	var nodes []config.Node
	for index, host := range hosts {
		name := fmt.Sprintf("%s-%s-%d", site, role, index+1)
		nodes = append(nodes, config.Node{
			Name:           name,
			Role:           role,
			Address:        net.JoinHostPort(host, portsByRole[role].service),
			MetricsAddress: ":" + portsByRole[role].metrics,
			DataDirectory:  filepath.Join(dataRootDirectory, name),
		})
	}
	return nodes
}
