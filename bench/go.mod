module github.com/wilhaven/qcmesh/bench

go 1.26.0

require github.com/wilhaven/qcmesh v0.0.0

replace github.com/wilhaven/qcmesh => ../
