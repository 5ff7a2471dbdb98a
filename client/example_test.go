package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/pumalo/pumalo/client"
)

// An update names the version that it read. If someone else saved first, it is refused, and can be applied again.
func Example() {
	ctx := context.Background()
	peer, err := client.Dial(ctx, client.DefaultSocketPath)
	if err != nil {
		log.Fatal(err)
	}
	defer peer.Close()

	appendNote := func(path, note string) error {
		for {
			content, info, err := peer.ReadFile(ctx, path)
			if err != nil {
				return err
			}
			_, err = peer.Put(ctx, path, bytes.NewReader(append(content, note...)), client.PutOptions{Replaces: info.VersionID})
			if !errors.Is(err, client.ErrStale) {
				return err
			}
		}
	}
	fmt.Println(appendNote("/shots/010/notes.txt", "approved\n"))
}

// A file streams with bounded memory, and stays at the version that was opened.
func ExampleClient_Open() {
	ctx := context.Background()
	peer, err := client.Dial(ctx, client.DefaultSocketPath)
	if err != nil {
		log.Fatal(err)
	}
	defer peer.Close()

	file, err := peer.Open(ctx, "/shots/010/scene.blend", client.At("yesterday"))
	if err != nil {
		log.Print(err)
		return
	}
	defer file.Close()
	if _, err := io.Copy(os.Stdout, file); err != nil {
		log.Print(err)
	}
}

func ExampleClient_List() {
	ctx := context.Background()
	peer, err := client.Dial(ctx, client.DefaultSocketPath)
	if err != nil {
		log.Fatal(err)
	}
	defer peer.Close()

	for info, err := range peer.List(ctx, "/shots/010") {
		if err != nil {
			log.Print(err)
			return
		}
		fmt.Printf("%q has %d bytes, saved by %s\n", info.Name, info.Size, info.Author)
	}
}
