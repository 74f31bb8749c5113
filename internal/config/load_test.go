package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

const exampleSource = `version: 1
sites:
  - id: 1
    name: lon
    nodes:
      - {name: lon-meta-1, role: meta, address: "a.example:7400", data_directory: data/meta}
      - {name: lon-volume-1, role: volume, address: "a.example:7401", data_directory: /srv/volume, capacity: 10GB}
  - id: 2
    name: van
    nodes:
      - {name: van-meta-1, role: meta, address: "b.example:7400", data_directory: data/meta}
bucket: {endpoint: "https://s3.example", name: frames, credentials_file: keys.yaml}
links:
  - {between: [lon, van], bandwidth: 10Gbit/s, round_trip: 140ms}
`

func parseExample(replacements ...string) (*Cluster, error) {
	return Parse([]byte(strings.NewReplacer(replacements...).Replace(exampleSource)), "/etc/shotfs/shotfs.yaml")
}

func TestParseResolvesPathsAndDefaults(t *testing.T) {
	cluster, err := parseExample()
	require.NoError(t, err)
	node, err := cluster.FindNode("VAN-meta-1")
	require.NoError(t, err)
	require.Equal(t, Node{Site: 2, Name: "van-meta-1", Role: RoleMeta, Address: "b.example:7400", Machine: "b.example", DataDirectory: "/etc/shotfs/data/meta"}, node)
	require.Equal(t, "/etc/shotfs/certificates", cluster.CertificateDirectory)
	require.Equal(t, "/etc/shotfs/keys.yaml", cluster.Bucket.CredentialsFile)
	require.Equal(t, Link{Between: []string{"lon", "van"}, Bandwidth: 1.25e9, RoundTrip: Duration(140 * time.Millisecond)}, cluster.GetLink(2, 1))
	require.Equal(t, DefaultBandwidth, cluster.GetLink(1, core.LocationBucket).Bandwidth)
}

func TestParseAcceptsEquivalentSpellings(t *testing.T) {
	expected, err := parseExample()
	require.NoError(t, err)
	for name, replacements := range map[string][]string{
		"byte order mark":    {"version", "\ufeffversion"},
		"CRLF":               {"\n", "\r\n"},
		"comments":           {"\n", " # comment\n\n"},
		"document markers":   {"version", "---\nversion", "140ms}\n", "140ms}\n---\n"},
		"units with spaces":  {"10GB", "10 GB", "10Gbit/s", "10 Gbps", "140ms", "0.14 s"},
		"lower-case units":   {"10GB", "10gb", "10Gbit/s", "10gbit/s"},
		"upper-case names":   {"name: lon", "name: LON", "[lon, van]", "[Lon, VAN]", "role: meta", "role: Meta"},
		"no version, no EOL": {"version: 1\n", "", "140ms}\n", "140ms}"},
	} {
		actual, err := parseExample(replacements...)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestParseNamesLineAndCause(t *testing.T) {
	for expected, replacements := range map[string][]string{
		`line 7: unknown key "capacty"`:                        {"capacity", "capacty"},
		`line 7: invalid size "1,5GB"`:                         {"10GB", `"1,5GB"`},
		`line 7: memory_limit applies only to meta nodes`:      {"capacity", "memory_limit"},
		`line 6: memory_limit is 1.0 GiB, expected at least 2`: {"role: meta", "role: meta, memory_limit: 1GiB"},
		`line 7: invalid role "disk"`:                          {"role: volume", "role: disk"},
		`line 7: invalid address "a.example"`:                  {":7401", ""},
		`line 7: address a.example:7400 is already used on li`: {":7401", ":7400"},
		`line 7: data_directory "/etc/shotfs/data/meta" of ma`: {"/srv/volume", "data/meta"},
		`line 8: site id 1 is already used on line 3`:          {"id: 2", "id: 1"},
		`line 8: site van needs an id from 1 to 61`:            {"id: 2", "id: 62"},
		`line 9: transit_for names van, which is itself`:       {"id: 2", "id: 2\n    transit_for: VAN"},
		`line 9: unknown site "nyc"`:                           {"id: 2", "id: 2\n    transit_for: nyc"},
		`line 8: a tab in the indentation`:                     {"  - id: 2", "\t- id: 2"},
		`line 8: wrong type of value`:                          {"id: 2", "id: two"},
		`line 9: name lon is already used on line 4`:           {"name: van\n", "name: LON\n"},
		`line 9: site name "Bucket" is reserved`:               {"name: van\n", "name: Bucket\n"},
		`line 12: invalid endpoint`:                            {"https://s3", "https://user:secret@s3"},
		`line 13: a second YAML document`:                      {"links:", "---\nlinks:"},
		`line 13: mapping key "version" already defined`:       {"links:", "version: 1\nlinks:"},
		`line 14: unknown site "mum"`:                          {"[lon, van]", "[lon, mum]"},
		`line 14: between must list two different locations`:   {"[lon, van]", "[lon]"},
		`line 14: invalid duration "140"`:                      {"140ms", "140"},
		`line 14: invalid rate "10G"`:                          {"10Gbit/s", "10G"},
		`has version 2, but this program reads at most`:        {"version: 1", "version: 2\nnew_key: true"},
	} {
		_, err := parseExample(replacements...)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
		require.Equal(t, core.KindInvalid, core.GetKind(err))
	}
}

func TestPastedSpacesAndQuotedNumbers(t *testing.T) {
	var decoded struct {
		Items []struct {
			Name  string
			Count int
		}
	}
	path := filepath.Join(t.TempDir(), "pasted.yaml")
	require.NoError(t, os.WriteFile(path, []byte("items:\n-\u00a0name:\u00a0a\u00a0b\n\u00a0\u00a0count: \u00a01\n- {name: c,\u00a0count:\u00a02}\n"), 0o600))
	content, err := ReadFile(path, MaxFileSize)
	require.NoError(t, err)
	require.Equal(t, "items:\n- name: a\u00a0b\n  count:  1\n- {name: c, count: 2}\n", string(content))

	_, err = DecodeYAML([]byte("items:\n- {name: '7', count: '80'}\n"), &decoded)
	require.EqualError(t, err, "line 2: the value of count must not be quoted: write count: 80")
}

func TestInputPastLimitsIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large.yaml")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 1<<40))
	_, err := Load(path)
	require.ErrorContains(t, err, "exceeds the size limit")
	_, err = Parse([]byte(strings.Repeat("[", MaxFileSize)), "nested.yaml")
	require.ErrorContains(t, err, "exceeded max depth")
}

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{"0": 0, "7d": 7 * day, "2 Weeks": 14 * day, "1h30m": 90 * time.Minute, "1.5s": 1500 * time.Millisecond} {
		actual, err := ParseDuration(text)
		require.NoError(t, err)
		require.Equal(t, Duration(expected), actual)
		reparsed, err := ParseDuration(actual.String())
		require.NoError(t, err)
		require.Equal(t, actual, reparsed)
	}
	for _, text := range []string{"", "7", "-1h", "1 month", "1h30", "9999y"} {
		_, err := ParseDuration(text)
		require.Error(t, err, text)
	}
}

func TestBucketCredentialsStaySecret(t *testing.T) {
	bucket := Bucket{CredentialsFile: filepath.Join(t.TempDir(), "keys.yaml")}
	require.NoError(t, os.WriteFile(bucket.CredentialsFile, []byte("access_key: user\nsecret_key: hunter2\n"), 0o600))
	credentials, err := bucket.LoadCredentials()
	require.NoError(t, err)
	require.Equal(t, "hunter2", credentials.SecretKey)
	require.NotContains(t, fmt.Sprintf("%+v", credentials), "hunter2")

	require.NoError(t, os.WriteFile(bucket.CredentialsFile, []byte("hunter2"), 0o600))
	_, err = bucket.LoadCredentials()
	require.ErrorContains(t, err, "access_key and secret_key")
	require.NotContains(t, err.Error(), "hunter2")

	require.NoError(t, os.Chmod(bucket.CredentialsFile, 0o644))
	_, err = bucket.LoadCredentials()
	require.ErrorContains(t, err, "has mode 0644")
}

func TestWatchAppliesValidEditsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "shotfs.yaml")
		writeAndAdvanceClock := func(content string) {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			time.Sleep(2 * ReloadInterval)
			synctest.Wait()
		}
		writeAndAdvanceClock(exampleSource)
		source, err := Watch(t.Context(), path)
		require.NoError(t, err)
		original := source.Get()
		writeAndAdvanceClock("sites: [")
		require.Same(t, original, source.Get())
		writeAndAdvanceClock(exampleSource + "save_timeout: 1m\n")
		require.Equal(t, Duration(time.Minute), source.Get().SaveTimeout)
	})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(exampleSource))
	f.Fuzz(func(t *testing.T, content []byte) {
		cluster, err := Parse(content, "shotfs.yaml")
		if err != nil {
			require.Equal(t, core.KindInvalid, core.GetKind(err))
			return
		}
		require.Positive(t, cluster.GetLink(cluster.Sites[0].ID.Location(), core.LocationBucket).Bandwidth)
	})
}
