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
