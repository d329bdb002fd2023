version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nilerr
    - unconvert
    - wastedassign
  settings:
    # Imports point one way. Each rule lists what a layer may import from this module; the
    # package comments give the reasons. Commands, testtools and tests may import anything.
    depguard:
      rules:
        signature:
          files: ["${base-path}/internal/signature/**", "!$test"]
          list-mode: lax
          deny: &module
            - pkg: github.com/wilhaven/qcmesh/
              desc: this layer may not import it; see internal/doc.go
          allow:
            - github.com/wilhaven/qcmesh/internal/signature
        certificate:
          files: ["${base-path}/certificate/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/internal/signature$
        signinghistory:
          files: ["${base-path}/signinghistory/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base/fileowner
        base:
          files: ["${base-path}/internal/base/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
        storage:
          files: ["${base-path}/internal/storage/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/storage
        model:
          files: ["${base-path}/internal/model/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/signature$
        protocol:
          files: ["${base-path}/internal/protocol/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/protocol
            - github.com/wilhaven/qcmesh/internal/signature$
            - github.com/wilhaven/qcmesh/internal/storage
        wire:
          files: ["${base-path}/internal/protocol/wire/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/storage/locator
        collector:
          files: ["${base-path}/internal/protocol/collector/**", "${base-path}/internal/protocol/clientwire/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/protocol/admission
            - github.com/wilhaven/qcmesh/internal/protocol/clientwire
            - github.com/wilhaven/qcmesh/internal/protocol/collector/
        rpc:
          files: ["${base-path}/internal/rpc/**", "!$test", "!**/router/**", "!**/prechecker/**", "!**/transporttest/**"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/rpc
            - github.com/wilhaven/qcmesh/internal/signature$
            - github.com/wilhaven/qcmesh/proto/
        router:
          files: ["${base-path}/internal/rpc/router/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/protocol/clientwire
            - github.com/wilhaven/qcmesh/internal/protocol/collector$
            - github.com/wilhaven/qcmesh/internal/rpc
            - github.com/wilhaven/qcmesh/internal/signature$
            - github.com/wilhaven/qcmesh/receipt
        prechecker:
          files: ["${base-path}/internal/rpc/prechecker/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/protocol/collector$
            - github.com/wilhaven/qcmesh/internal/signature
        public:
          files: ["${base-path}/client/**", "${base-path}/receipt/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/protocol/collector$
            - github.com/wilhaven/qcmesh/internal/rpc
            - github.com/wilhaven/qcmesh/internal/signature$
            - github.com/wilhaven/qcmesh/proto/
            - github.com/wilhaven/qcmesh/receipt
        node:
          files: ["${base-path}/internal/node/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/node
            - github.com/wilhaven/qcmesh/internal/protocol
            - github.com/wilhaven/qcmesh/internal/rpc
            - github.com/wilhaven/qcmesh/internal/signature
            - github.com/wilhaven/qcmesh/internal/storage
            - github.com/wilhaven/qcmesh/proto/
            - github.com/wilhaven/qcmesh/receipt
        gateway:
          files: ["${base-path}/internal/gateway/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/client
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/node/api
            - github.com/wilhaven/qcmesh/internal/protocol
            - github.com/wilhaven/qcmesh/internal/rpc
            - github.com/wilhaven/qcmesh/proto/
        operations:
          files: ["${base-path}/internal/operations/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/wilhaven/qcmesh/certificate
            - github.com/wilhaven/qcmesh/client
            - github.com/wilhaven/qcmesh/internal/base
            - github.com/wilhaven/qcmesh/internal/model
            - github.com/wilhaven/qcmesh/internal/node/config
            - github.com/wilhaven/qcmesh/internal/operations
            - github.com/wilhaven/qcmesh/internal/protocol/host$
            - github.com/wilhaven/qcmesh/internal/protocol/precheck$
            - github.com/wilhaven/qcmesh/internal/protocol/wire
            - github.com/wilhaven/qcmesh/internal/rpc
            - github.com/wilhaven/qcmesh/internal/signature$
            - github.com/wilhaven/qcmesh/internal/signature/batch$
            - github.com/wilhaven/qcmesh/internal/storage
            - github.com/wilhaven/qcmesh/proto/
            - github.com/wilhaven/qcmesh/receipt
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
