package clustermap

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"
)

// DefaultConfigFile is read if neither the caller nor $CLUSTERMAP_CONFIG names a file.
const DefaultConfigFile = "/etc/clustermap/client.toml"

// Config names a cluster and the caller's credential.
type Config struct {
	ClusterID string `toml:"cluster_id"`
	// Members has the peer addresses, as HOST:PORT. Each serves HTTPS at its port plus 1.
	Members []string `toml:"members"`
	CAFile  string   `toml:"ca_file"`
	// TokenFile is read if Token is empty.
	TokenFile string `toml:"token_file"`
	Token     string `toml:"-"`
}

// LoadConfig reads a client.toml: path, or else $CLUSTERMAP_CONFIG, or else DefaultConfigFile.
// $CLUSTERMAP_TOKEN and $CLUSTERMAP_TOKEN_FILE take precedence over its token_file.
func LoadConfig(path string) (Config, error) {
	path, err := filepath.Abs(findNonempty(path, os.Getenv("CLUSTERMAP_CONFIG"), DefaultConfigFile))
	if err != nil {
		return Config{}, err
	}
	text, err := readText(path)
	if err != nil {
		return Config{}, fmt.Errorf("cannot read the configuration file: %w", err)
	}
	var config Config
	metadata, err := toml.Decode(text, &config)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	if keys := metadata.Undecoded(); len(keys) > 0 {
		return Config{}, fmt.Errorf("%s: unknown key %q", path, keys[0])
	}
	for _, file := range []*string{&config.CAFile, &config.TokenFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	config.TokenFile = findNonempty(os.Getenv("CLUSTERMAP_TOKEN_FILE"), config.TokenFile)
	token, hasToken := os.LookupEnv("CLUSTERMAP_TOKEN")
	if hasToken && token == "" {
		// The file's token may have more rights than the one that the caller meant to pass.
		return Config{}, errors.New("CLUSTERMAP_TOKEN is set but empty")
	}
	config.Token = token
	return config, nil
}

func findNonempty(values ...string) string {
	for _, value := range values {
		if value != "" {
			return value
		}
	}
	return ""
}

// readText drops a UTF-8 byte order mark.
func readText(path string) (string, error) {
	data, err := os.ReadFile(path)
	return string(bytes.TrimPrefix(data, []byte("\uFEFF"))), err
}
