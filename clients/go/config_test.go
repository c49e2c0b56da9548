package clustermap

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func loadConfigText(t *testing.T, text string) (Config, error) {
	path := filepath.Join(t.TempDir(), "client.toml")
	requireSuccess(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadConfig(path)
}

func TestConfigSavedOnWindowsLoads(t *testing.T) {
	config, err := loadConfigText(t, "\uFEFFcluster_id = 'c'\r\nmembers = ['[::1]:7100']\r\nca_file = 'ca.pem'\r\n")
	requireSuccess(t, err)
	requireEqual(t, config.Members, []string{"[::1]:7100"})
	requireEqual(t, filepath.IsAbs(config.CAFile), true)
}

func TestInvalidConfigNamesTheCause(t *testing.T) {
	_, err := loadConfigText(t, "member = []")
	requireEqual(t, strings.Contains(err.Error(), `unknown key "member"`), true)
	_, err = convertPeerAddress("map1")
	requireEqual(t, strings.Contains(err.Error(), "HOST:PORT"), true)
	t.Setenv("CLUSTERMAP_TOKEN", "")
	_, err = loadConfigText(t, "token_file = 'admin.token'")
	requireEqual(t, err.Error(), "CLUSTERMAP_TOKEN is set but empty")
}
