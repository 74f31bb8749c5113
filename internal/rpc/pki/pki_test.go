package pki

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

var renderNode = Identity{Name: "render-1", Role: config.RoleMount, Site: 2, Subtree: "/shows/a b&read_only=false/\xff", ReadOnly: true}

func issueCredentials(t *testing.T) (*Authority, *Credentials) {
	t.Helper()
	authority, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, authority.Issue(renderNode, time.Hour))
	credentials, err := LoadCredentials(authority.directory, renderNode.Name)
	require.NoError(t, err)
	return authority, credentials
}

func TestCertificatePreservesIdentity(t *testing.T) {
	_, credentials := issueCredentials(t)
	require.Equal(t, renderNode, credentials.Identity())
}

func TestIssueRefusesInconsistentIdentity(t *testing.T) {
	authority, _ := issueCredentials(t)
	for _, identity := range []Identity{
		{Name: "../escape", Role: config.RoleAdmin},
		{Name: "a", Role: "root"},
		{Name: "a", Role: config.RoleMount},
		{Name: "a", Role: config.RoleAdmin, Site: 1},
		{Name: "a", Role: config.RoleAdmin, ReadOnly: true},
		{Name: "a", Role: config.RoleMount, Site: 1, Subtree: "/shows/../secret"},
	} {
		require.Equal(t, core.KindInvalid, core.GetKind(authority.Issue(identity, time.Hour)), "%+v", identity)
	}
}

func TestCreateAuthorityKeepsExistingKey(t *testing.T) {
	authority, _ := issueCredentials(t)
	_, err := CreateAuthority(authority.directory)
	require.Equal(t, core.KindExists, core.GetKind(err))
}

func TestKeysAreNeverWorldReadable(t *testing.T) {
	authority, _ := issueCredentials(t)
	certificatePath := GetCertificatePath(authority.directory, renderNode.Name)
	for _, path := range []string{certificatePath, filepath.Join(authority.directory, authorityKeyFileName)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	require.NoError(t, os.Chmod(certificatePath, 0o644))
	_, err := LoadCredentials(authority.directory, renderNode.Name)
	require.ErrorContains(t, err, "has mode 0644")
}

func TestReloadAcceptsRenewalButNotAnotherIdentity(t *testing.T) {
	authority, credentials := issueCredentials(t)
	firstExpiry := credentials.GetExpiry()
	require.NoError(t, authority.Issue(Identity{Name: renderNode.Name, Role: config.RoleAdmin}, DefaultValidity))
	require.ErrorContains(t, credentials.Reload(), "needs a restart")
	require.Equal(t, firstExpiry, credentials.GetExpiry())

	require.NoError(t, authority.Issue(renderNode, DefaultValidity))
	require.NoError(t, credentials.Reload())
	require.Greater(t, credentials.GetExpiry(), firstExpiry)
}

func TestOlderRevocationListDoesNotUndoRevocation(t *testing.T) {
	authority, credentials := issueCredentials(t)
	require.NoError(t, credentials.Reload())
	require.NoError(t, authority.Revoke(renderNode.Name))
	require.NoError(t, credentials.Reload())
	require.NoError(t, authority.writeRevocationList(nil))
	require.NoError(t, credentials.Reload())
	require.ErrorContains(t, credentials.CheckRevocation(credentials.certificate.Load().Leaf), "revoked")
}

func TestRevocationListOfAnotherAuthorityIsRefused(t *testing.T) {
	authority, credentials := issueCredentials(t)
	otherAuthority, _ := issueCredentials(t)
	otherAuthority.directory = authority.directory
	require.NoError(t, otherAuthority.writeRevocationList(nil))
	require.ErrorContains(t, credentials.Reload(), "verification failure")
}
