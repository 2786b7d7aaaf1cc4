// Image packs a static binary into a container image, with no container engine. `docker load`, `ctr images import`,
// `crane push` and `skopeo copy docker-archive:` all take the result. The same binary always gives the same image.
//
//	image BINARY ARCHITECTURE NAME:TAG > image.tar
package main

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
)

const user = 7400

// An entry is a directory if its name ends with a slash.
type entry struct {
	name  string
	owner int
	body  []byte
}

type object = map[string]any

func main() {
	log.SetFlags(0)
	if len(os.Args) != 4 {
		log.Fatal("usage: image BINARY ARCHITECTURE NAME:TAG > image.tar")
	}
	binary, err := os.ReadFile(os.Args[1])
	if err == nil {
		err = writeImage(os.Stdout, binary, os.Args[2], os.Args[3])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func writeImage(w io.Writer, binary []byte, architecture, name string) error {
	var layer bytes.Buffer
	err := writeTar(&layer,
		entry{name: "usr/"}, entry{name: "usr/local/"}, entry{name: "usr/local/bin/"}, entry{name: "usr/local/bin/shufflefair", body: binary},
		entry{name: "var/"}, entry{name: "var/lib/"}, entry{name: "var/lib/shufflefair/", owner: user})
	if err != nil {
		return err
	}
	config, _ := json.Marshal(object{ // Strings cannot fail.
		"architecture": architecture,
		"os":           "linux",
		"config":       object{"Entrypoint": []string{"shufflefair"}, "Env": []string{"PATH=/usr/local/bin"}, "User": fmt.Sprint(user, ":", user)},
		"rootfs":       object{"type": "layers", "diff_ids": []string{fmt.Sprintf("sha256:%x", sha256.Sum256(layer.Bytes()))}},
	})
	manifest, _ := json.Marshal([]object{{"Config": "config.json", "RepoTags": []string{name}, "Layers": []string{"layer.tar"}}})
	return writeTar(w, entry{name: "manifest.json", body: manifest}, entry{name: "config.json", body: config}, entry{name: "layer.tar", body: layer.Bytes()})
}

func writeTar(w io.Writer, entries ...entry) error {
	archive := tar.NewWriter(w)
	for _, e := range entries {
		header := tar.Header{Typeflag: tar.TypeReg, Name: e.name, Mode: 0o755, Uid: e.owner, Gid: e.owner, Size: int64(len(e.body))}
		if strings.HasSuffix(e.name, "/") {
			header.Typeflag = tar.TypeDir
		}
		err := archive.WriteHeader(&header)
		_, unwritten := archive.Write(e.body)
		if err = errors.Join(err, unwritten); err != nil {
			return err
		}
	}
	return archive.Close()
}
