# Alerts stayed silent

**Found by** an earlier tester, a model (section F of the known cases).

**Symptom.** No alert fired while every certificate was held for an unregistered epoch. Under another job name than `qcmesh`, the rules for nodes that are down matched nothing.

**Cause.** No rule had that reason, and three rules named the job.

**Fix.** `QcmeshUnknownCommittee` fires after two minutes of such holds. The rules select targets by their `node` and `group` labels.

**Cost.** A client that keeps sending an unregistered epoch now raises an alert.

**Tests.** `TestAlertRulesPassTheirUnitTests`, `TestDashboardAndAlertsOnARealPrometheus`.
