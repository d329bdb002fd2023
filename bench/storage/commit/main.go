// Command commit compares ways to make a log write durable: through the page cache with fdatasync
// or with O_DIRECT|O_DSYNC, on a growing, an allocated or a prewritten file. Allocation and
// prewriting are part of the measured time. The results are in journal/decisions/storage-commit.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/bench/storage/usage"
)

var (
	parentDirectory = flag.String("directory", os.TempDir(), "parent of the temporary files; must support O_DIRECT")
	batchSize       = flag.Int("size", 1024, "bytes per commit, a multiple of 512")
	commitCount     = flag.Int("commits", 2000, "commits per writer")
	writerCount     = flag.Int("writers", 1, "concurrent writers, each with its own file")
	stepSize        = flag.Int("step", 256<<10, "bytes allocated or prewritten at once, a multiple of 512")
)

type method struct {
	isDirect    bool
	preparation string
}

func (m method) runWriter(path string) (latencies []time.Duration, err error) {
	flags := os.O_CREATE | os.O_RDWR
	if m.isDirect {
		flags |= syscall.O_DIRECT | syscall.O_DSYNC
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A mapping is page-aligned, as O_DIRECT requires.
	buffer, err := syscall.Mmap(-1, 0, *batchSize+*stepSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_POPULATE)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, syscall.Munmap(buffer)) }()
	descriptor, preparedSize := int(file.Fd()), 0
	for i := 0; i < *commitCount && err == nil; i++ {
		start, offset, data := time.Now(), i**batchSize, buffer[:*batchSize]
		if offset+len(data) > preparedSize {
			preparedSize = offset + len(buffer)
			switch m.preparation {
			case "allocated":
				err = syscall.Fallocate(descriptor, 0, int64(offset), int64(len(buffer)))
			case "prewritten":
				data = buffer
			}
		}
		if err == nil {
			_, err = file.WriteAt(data, int64(offset))
		}
		if err == nil && !m.isDirect {
			err = syscall.Fdatasync(descriptor)
		}
		latencies = append(latencies, time.Since(start))
	}
	return latencies, err
}

func (m method) measureCommits() error {
	directory, err := os.MkdirTemp(*parentDirectory, "commit")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	latencies, errs := make([][]time.Duration, *writerCount), make([]error, *writerCount)
	start, startCPU := time.Now(), usage.GetCPUTime()
	var writers sync.WaitGroup
	for i := range *writerCount {
		writers.Go(func() { latencies[i], errs[i] = m.runWriter(filepath.Join(directory, strconv.Itoa(i))) })
	}
	writers.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	all := slices.Concat(latencies...)
	fmt.Printf("direct=%-5t %-10s %6.0f/s, CPU %v/commit, %s\n", m.isDirect, m.preparation, float64(len(all))/time.Since(start).Seconds(),
		(usage.GetCPUTime()-startCPU)/time.Duration(len(all)), usage.FormatQuantiles(all))
	return nil
}

func main() {
	flag.Parse()
	if min(*batchSize, *commitCount, *writerCount, *stepSize) < 1 {
		log.Fatal("-size, -commits, -writers and -step must be at least 1")
	}
	for _, isDirect := range []bool{false, true} {
		for _, preparation := range []string{"growing", "allocated", "prewritten"} {
			if err := (method{isDirect, preparation}).measureCommits(); err != nil {
				log.Fatal(err)
			}
		}
	}
}
