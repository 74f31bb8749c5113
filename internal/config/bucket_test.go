package config_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
)

func TestRegionOfAnAWSEndpointTakesPrecedence(t *testing.T) {
	for _, test := range []struct{ host, configured, expected string }{
		{"s3.eu-west-2.amazonaws.com", "", "eu-west-2"},
		{"s3.dualstack.ap-south-1.amazonaws.com", "us-east-1", "ap-south-1"},
		{"s3.amazonaws.com", "ca-central-1", "ca-central-1"},
		{"s3.example.com", "", config.DefaultRegion},
	} {
		source := fmt.Appendf(nil, "sites: [{id: 1, name: lon}]\nbucket: {endpoint: 'https://%s', region: '%s', name: frames, credentials_file: keys}", test.host, test.configured)
		cluster, err := config.Parse(source, "shotfs.yaml")
		require.NoError(t, err)
		require.Equal(t, test.expected, cluster.Bucket.Region, test.host)
	}
}

func TestRedundancyAndStorageClass(t *testing.T) {
	parseKeys := func(keys string) (*config.Cluster, error) {
		return config.Parse(fmt.Appendf(nil, "sites: [{id: 1, name: lon}]\nbucket: {endpoint: 'https://s3.example.com', name: frames, credentials_file: keys,\n  %s}", keys), "shotfs.yaml")
	}
	cluster, err := parseKeys("redundancy: Multi_Site, storage_class: glacier_ir")
	require.NoError(t, err)
	require.True(t, cluster.Bucket.IsMultiSite())
	require.Equal(t, "GLACIER_IR", cluster.Bucket.StorageClass)
	for keys, expected := range map[string]string{
		"redundancy: multisite":                             "expected single_site or multi_site",
		"storage_class: deep_archive":                       "without a restore",
		`storage_class: "A\r\nB"`:                           "expected a name",
		"redundancy: multi_site, storage_class: ONEZONE_IA": "too little",
	} {
		_, err := parseKeys(keys)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "3", "the line")
	}
}
