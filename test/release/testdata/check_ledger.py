"""Tests examples/python/pay.py against a running mesh.

Usage: check_ledger.py [TEST...], in a copy of examples/python with gateway.sock, the mesh directory
qcmesh-data, and the keys a.pem to d.pem of epochs 1 and 2 of the committee eur-settlement.
"""

import io
import itertools
import multiprocessing
import os
import signal
import sqlite3
import subprocess
import sys
import unittest
from contextlib import closing, redirect_stdout
from pathlib import Path

sys.path.insert(0, os.getcwd())
import pay  # noqa: E402

INSTANCE_COUNT = 4
TIMEOUT_SECONDS = 120
KILLED = -signal.SIGKILL
MESSAGE = Path("pacs009.xml").read_text()
SCHEMA = Path("ledger.sql").read_text()
# The number of payments, and the debtor's and the creditor's balance.
UNPAID = (0, 100_000_000, 0)
PAID_ONCE = (1, 75_000_000, 25_000_000)

processes = multiprocessing.get_context("fork")
rounds = itertools.count(1000)


def sign_message(message=MESSAGE, epoch=1, signers="abcd", committee=pay.COMMITTEE):
    """Signs message in a new round, and returns the arguments of pay.py."""
    round_text = str(next(rounds))
    message_path, certificate_path = f"{round_text}.xml", f"{round_text}.json"
    Path(message_path).write_bytes(message.encode())
    key_paths = [f"{signer}.pem" for signer in signers]
    subprocess.run(["qcmesh", "sign", "--committee", committee, "--epoch", str(epoch), "--round", round_text,
                    "--payload", message_path, "--output", certificate_path, *key_paths], check=True)
    return [message_path, certificate_path]


def create_ledger(schema=SCHEMA):
    for path in Path().glob("ledger.db*"):
        path.unlink()
    with closing(sqlite3.connect("ledger.db")) as ledger:
        ledger.executescript(f"PRAGMA synchronous = OFF; {schema}")


def read_ledger():
    with closing(sqlite3.connect("ledger.db")) as ledger:
        balances = [balance for balance, in ledger.execute("SELECT balance_cents FROM accounts ORDER BY bic")]
        return (*ledger.execute("SELECT count(*) FROM payments").fetchone(), *balances)


def run_service(arguments):
    """Returns the exit status and the output of pay.py."""
    sys.argv = ["pay.py", "--timeout", str(TIMEOUT_SECONDS), *arguments]
    with redirect_stdout(io.StringIO()) as output:
        return pay.main(), output.getvalue()


def run_instance(arguments, barrier, kill_index):
    """Runs pay.py in a child process, which gets SIGKILL before line number kill_index after it starts to open the ledger.

    No instance starts its transaction until each has its verdict or is about to be killed.
    """
    line_index, has_waited = None, False

    def trace_line(frame, event, _):
        nonlocal line_index, has_waited
        if frame.f_code.co_filename != pay.__file__:
            return None
        if line_index is None and frame.f_code is pay.open_ledger.__code__:
            line_index = 0
        if event == "line" and line_index is not None:
            if not has_waited and (line_index == kill_index or frame.f_code is pay.post_payment.__code__):
                has_waited = True
                barrier.wait(TIMEOUT_SECONDS)
            if line_index == kill_index:
                os.kill(os.getpid(), signal.SIGKILL)
            line_index += 1
        return trace_line

    sys.settrace(trace_line)
    sys.exit(run_service(arguments)[0])


def run_instances(deliveries, kill_indexes=(None,) * INSTANCE_COUNT):
    """Returns the exit codes of concurrent instances, one for each element of deliveries."""
    barrier = processes.Barrier(INSTANCE_COUNT)
    instances = [processes.Process(target=run_instance, args=(arguments, barrier, kill_index))
                 for arguments, kill_index in zip(deliveries, kill_indexes)]
    for instance in instances:
        instance.start()
    for instance in instances:
        instance.join()
    return [instance.exitcode for instance in instances]


class LedgerTest(unittest.TestCase):
    def setUp(self):
        create_ledger()

    def assert_outcome(self, arguments, expected_status, expected_text, expected_ledger):
        status, output = run_service(arguments)
        self.assertIn(expected_text, output)
        self.assertEqual((status, read_ledger()), (expected_status, expected_ledger), output)

    def test_instances_pay_four_times_without_the_constraint(self):
        create_ledger(SCHEMA.replace(" UNIQUE", ""))
        self.assertEqual(run_instances([sign_message()] * INSTANCE_COUNT), [0] * INSTANCE_COUNT)
        self.assertEqual(read_ledger(), (4, 0, 100_000_000))

    def test_concurrent_rounds_and_epochs_pay_once(self):
        resent = MESSAGE.replace("-0001<", "-0002<").replace("XXX<", "<").replace("250000.00", "250000")
        saved_on_windows = "\ufeff" + MESSAGE.replace("\n", "\r\n")
        deliveries = [sign_message(), sign_message(saved_on_windows), sign_message(epoch=2), sign_message(resent, epoch=2)]
        self.assertEqual(run_instances(deliveries), [0] * INSTANCE_COUNT)
        self.assertEqual(read_ledger(), PAID_ONCE)

    def test_concurrent_amounts_pay_one_of_them(self):
        amounts = [100, 200, 300, 400]
        exit_codes = run_instances([sign_message(MESSAGE.replace("250000.00", str(amount))) for amount in amounts])
        self.assertEqual(sorted(exit_codes), [0, 4, 4, 4])
        cents = amounts[exit_codes.index(0)] * 100
        self.assertEqual(read_ledger(), (1, 100_000_000 - cents, cents))

    def test_kill_at_each_line(self):
        arguments, states_after_kills = sign_message(), set()
        deliveries = [arguments] * INSTANCE_COUNT
        for kill_index in itertools.count():
            create_ledger()
            exit_codes = run_instances(deliveries, [kill_index] * INSTANCE_COUNT)
            self.assertLessEqual(set(exit_codes), {0, KILLED}, f"kill_index {kill_index}")
            if KILLED not in exit_codes:
                break
            state = read_ledger()
            self.assertIn(state, [PAID_ONCE] if 0 in exit_codes else [UNPAID, PAID_ONCE], f"kill_index {kill_index}")
            states_after_kills.add(state)
            self.assert_outcome(arguments, 0, "paid: ", PAID_ONCE)

            create_ledger()
            exit_codes = run_instances(deliveries, [kill_index, kill_index + 1, kill_index + 2, None])
            self.assertEqual((exit_codes[-1], read_ledger()), (0, PAID_ONCE), f"kill_index {kill_index}, with one survivor")
        self.assertEqual(read_ledger(), PAID_ONCE)
        self.assertEqual(states_after_kills, {UNPAID, PAID_ONCE})

    def test_hold_and_refusal_neither_pay_nor_cancel(self):
        held = [*sign_message(epoch=3), "--timeout", "0"]  # epoch 3 is not registered
        refused = sign_message(signers="ab")
        self.assert_outcome(held, 3, "retry: ", UNPAID)
        self.assert_outcome(refused, 1, "do not pay: Weight 2", UNPAID)
        self.assert_outcome(sign_message(), 0, "paid: ", PAID_ONCE)
        self.assert_outcome(held, 0, "already paid: ", PAID_ONCE)
        self.assert_outcome(refused, 0, "already paid: ", PAID_ONCE)

    def test_locked_or_missing_ledger_is_retried(self):
        arguments = sign_message()
        self.assert_outcome([*arguments, "--ledger", "missing.db"], 3, "retry: missing.db: unable to open", UNPAID)
        with closing(sqlite3.connect("ledger.db")) as ledger:
            ledger.execute("BEGIN EXCLUSIVE")
            self.assertEqual(run_service([*arguments, "--timeout", "0"]), (3, "retry: ledger.db: database is locked\n"))
        self.assert_outcome(arguments, 0, "paid: ", PAID_ONCE)

    def test_certificate_must_match_the_message_and_the_committee(self):
        changed_path, _ = sign_message(MESSAGE.replace("250000.00", "520000.00"))
        self.assert_outcome([changed_path, sign_message()[1]], 2, "headDigest is", UNPAID)
        self.assert_outcome(sign_message(committee="other"), 2, "committee is 'other'", UNPAID)

    def test_invalid_message_changes_nothing(self):
        for old, new, expected_text in [
            ("7c1f4e0a", "7C1F4E0A", "PmtId/UETR is"),
            ("250000.00", "-1.00", "IntrBkSttlmAmt is"),
            ("250000.00", "0.001", "IntrBkSttlmAmt is"),
            ("250000.00", "0.00", "the amount is 0"),
            ("250000.00", "1000000.01", "lacks funds"),
            ("SUTHFRP0", "EASTPLP0", "an account is unknown"),
            ('"EUR"', '"JPY"', "Ccy is 'JPY'"),
            ("</FICdtTrf>", "<CdtTrfTxInf/></FICdtTrf>", "has 2 elements"),
            ("pacs.009", "pacs.008", "has 0 elements"),
            ("<Document", "<!DOCTYPE Document><Document", "has a DOCTYPE"),
            ("</Document>", "", "not well-formed"),
            ("UTF-8", "unknown", "unknown encoding"),
        ]:
            with self.subTest(new=new):
                self.assert_outcome(sign_message(MESSAGE.replace(old, new)), 2, expected_text, UNPAID)


if __name__ == "__main__":
    unittest.main()
