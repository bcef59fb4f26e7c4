package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/wire"
)

const keyFileVariable = "STRIPEFS_KEY_FILE"

func addKeyFileFlag(command *cobra.Command) *string {
	const usage = "secret of all servers and clients (default: $" + keyFileVariable + ", or ~/.config/stripefs/key)"
	return command.Flags().String("key-file", os.Getenv(keyFileVariable), usage)
}

// loadKey reads the key file at path, or the default one if path is empty.
func loadKey(path string, createsFile bool) (*wire.Key, error) {
	if path == "" {
		directory, err := os.UserConfigDir()
		if err != nil {
			return nil, fmt.Errorf("--key-file is required: %w", err)
		}
		path = filepath.Join(directory, "stripefs", "key")
	}
	if createsFile {
		if err := wire.EnsureKeyFile(path); err != nil {
			return nil, fmt.Errorf("create the key file: %w", err)
		}
	}
	return wire.ReadKey(path)
}
