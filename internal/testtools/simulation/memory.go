package simulation

import (
	"bytes"
	"reflect"
	"strings"
	"unsafe"
)

// memoryImage is a snapshot of the objects that a verifier can reach. Restoring it
// writes them back in place, as a hypervisor would, so pointers and closures stay valid.
// Variables that only a closure holds are not in it.
type memoryImage struct {
	visited map[memoryRegion]bool
	// values has pairs of an addressable value and its saved copy.
	values [][2]reflect.Value
	// maps has pairs of a map and its saved copy.
	maps [][2]reflect.Value
}

type memoryRegion struct {
	address   unsafe.Pointer
	valueType reflect.Type
}

func captureMemory(root any) *memoryImage {
	captured := &memoryImage{visited: make(map[memoryRegion]bool)}
	captured.followReferences(reflect.ValueOf(root))
	return captured
}

// isOutsideProcess is true for the simulated world, and for immutable library state.
func isOutsideProcess(valueType reflect.Type) bool {
	path := valueType.PkgPath()
	return strings.HasSuffix(path, "/simulation") || path == "time" || path == "log/slog"
}

// visitOnce reports whether the region is new, and remembers it.
func (i *memoryImage) visitOnce(address unsafe.Pointer, valueType reflect.Type) bool {
	region := memoryRegion{address, valueType}
	isNew := address != nil && !i.visited[region]
	i.visited[region] = true
	return isNew
}

func (i *memoryImage) saveValue(address unsafe.Pointer, valueType reflect.Type) {
	if isOutsideProcess(valueType) || !i.visitOnce(address, valueType) {
		return
	}
	original, saved := reflect.NewAt(valueType, address).Elem(), reflect.New(valueType).Elem()
	saved.Set(original)
	i.values = append(i.values, [2]reflect.Value{original, saved})
	i.followReferences(original)
}

func (i *memoryImage) followReferences(value reflect.Value) {
	switch value.Kind() {
	case reflect.Pointer:
		i.saveValue(value.UnsafePointer(), value.Type().Elem())
	case reflect.Slice:
		if value.Len() > 0 {
			i.saveValue(value.UnsafePointer(), reflect.ArrayOf(value.Len(), value.Type().Elem()))
		}
	case reflect.Interface:
		i.followReferences(value.Elem())
	case reflect.Struct:
		for index := range value.NumField() {
			i.followReferences(value.Field(index))
		}
	case reflect.Array:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() >= reflect.Array; index++ {
			i.followReferences(value.Index(index))
		}
	case reflect.Map:
		i.saveMap(value)
	default:
	}
}

func (i *memoryImage) saveMap(value reflect.Value) {
	address := value.UnsafePointer()
	if !i.visitOnce(address, value.Type()) {
		return
	}
	// A value from an unexported field is read-only, unlike this second reference.
	original, saved := reflect.NewAt(value.Type(), unsafe.Pointer(&address)).Elem(), reflect.MakeMap(value.Type())
	for key, element := range original.Seq2() {
		saved.SetMapIndex(key, element)
		i.followReferences(key)
		i.followReferences(element)
	}
	i.maps = append(i.maps, [2]reflect.Value{original, saved})
}

func (i *memoryImage) restoreMemory() {
	getBytes := func(value reflect.Value) []byte {
		return unsafe.Slice((*byte)(value.Addr().UnsafePointer()), value.Type().Size())
	}
	for _, pair := range i.values {
		// An unchanged value may be a constant that concurrent schedules share.
		if original, saved := pair[0], pair[1]; !bytes.Equal(getBytes(original), getBytes(saved)) {
			original.Set(saved)
		}
	}
	for _, pair := range i.maps {
		pair[0].Clear()
		for key, element := range pair[1].Seq2() {
			pair[0].SetMapIndex(key, element)
		}
	}
}
