package faults

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/localcluster"
)

const bytesPerCorruption = 256 << 10

func wipeDisks(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	heal, err = rebootNodes(i, nodes)
	return heal, errors.Join(err, forEachNode(nodes, removeData))
}

func removeData(node *localcluster.Node) error {
	encryption.RemoveKeyringSecret(node.DataDirectory)
	return os.RemoveAll(node.DataDirectory)
}

// rollBackDisks copies the data directories, lets the nodes continue, and then restarts them on the copies.
func rollBackDisks(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	const copySuffix = "-copy"
	resume, err := pauseNodes(i, nodes)
	err = errors.Join(err, forEachNode(nodes, func(node *localcluster.Node) error {
		return os.CopyFS(node.DataDirectory+copySuffix, os.DirFS(node.DataDirectory))
	}), resume())
	endProcesses := killNodes
	if i.Random.IntN(2) == 0 {
		endProcesses = rebootNodes
	}
	return func() error {
		start, err := endProcesses(i, nodes)
		return errors.Join(err, forEachNode(nodes, func(node *localcluster.Node) error {
			return errors.Join(removeData(node), os.Rename(node.DataDirectory+copySuffix, node.DataDirectory))
		}), start())
	}, err
}

// corruptDisks overwrites random bytes in about half of the files of running nodes, and later restarts the nodes. One
// that refuses to start gets an empty disk, as its administrator would give it.
func corruptDisks(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	err = forEachNode(nodes, func(node *localcluster.Node) error {
		encryption.RemoveKeyringSecret(node.DataDirectory) // That needs an intact key file.
		return filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && i.Random.IntN(2) == 0 {
				err = i.corruptFile(path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	})
	return func() error {
		return errors.Join(i.Cluster.Kill(i.ctx, nodes...), forEachNode(nodes, func(node *localcluster.Node) error {
			err := i.Cluster.Start(i.ctx, node)
			if err == nil {
				return nil
			}
			i.Logf("replacing the disk of %s: %v", node.Name, err)
			return errors.Join(i.Cluster.Kill(i.ctx, node), removeData(node), i.Cluster.Start(i.ctx, node))
		}))
	}, err
}

func (i *Injector) corruptFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	for corrupted := int64(0); err == nil && corrupted < info.Size(); corrupted += bytesPerCorruption {
		_, err = file.WriteAt([]byte{byte(i.Random.Uint32())}, i.Random.Int64N(info.Size()))
	}
	return err
}
