// Package operations tests the binary as an administrator uses it: the demo, the
// dev cluster, deployment and monitoring.
package operations
