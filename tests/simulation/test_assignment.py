"""The stored assignment of users to phones, under changes of the data files."""

import hashlib
import json
import random
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import pytest

from splittune.config.audience import Audience
from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.phone.state.files import Marker, write_marker
from splittune.simulation.assignment import assign_phones
from splittune.simulation.simulated_phone import PhoneKey
from tests.upgrade.test_phone_state import encode_record

CORPUS = {
    user: [f"{user} é{index}" for index in range(count)]
    for user, count in (("ann", 9), ("bob", 2), ("cy", 4))
}
RELEASED_CASES = json.loads(Path(__file__).with_name("assignments-0.4.0.json").read_text(encoding="utf-8"))
"""Written by release 0.4.0 for `CORPUS`: its file, and each phone's messages in the second night."""
PART_COUNT = 2


def create_bundle(run_number=0, format_version=3, locales=()):
    run_ids = [bytes([number + 1]) * 16 for number in range(run_number + 1)]
    previous_runs = [run_id.hex() for run_id in run_ids[:-1]]
    manifest = SimpleNamespace(
        audience=Audience(locales),
        format_version=format_version,
        previous_runs=previous_runs,
        run_id=run_ids[-1].hex(),
        get_deployment_id=run_ids[0].hex,
    )
    return SimpleNamespace(run_id=run_ids[-1], manifest=manifest)


def read_phone_messages(directory, corpus, night_index=0, run_number=0, format_version=3, **settings):
    bundle = create_bundle(run_number, format_version)
    population = assign_phones(directory, bundle, FleetSettings(**settings), corpus)[0].population
    return {index: population.get_current_messages(index, night_index) for index in population.phone_indexes}


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.glob("*.json")}


def write_old_assignment(directory, descriptions):
    (directory / f"assignment-{create_bundle().run_id.hex()}.json").write_text(json.dumps(descriptions))


def get_user(text):
    return text.split()[0]


def change_rows(rows, random_source, step_index):
    """A row is a unique text that starts with its user. Users may return, and texts do not."""
    user = f"user{random_source.randrange(12)}"
    match random_source.choice(["add", "add", "remove user", "remove row", "shuffle"]):
        case "add":
            for number in range(random_source.randint(1, 4)):
                rows.insert(random_source.randint(0, len(rows)), f"{user} {step_index}-{number}")
        case "remove user":
            rows[:] = [row for row in rows if get_user(row) != user]
        case "remove row" if rows:
            del rows[random_source.randrange(len(rows))]
        case "shuffle":
            random_source.shuffle(rows)


def group_rows(rows):
    corpus = defaultdict(list)
    for row in rows:
        corpus[get_user(row)].append(row)
    return dict(corpus)


class FleetModel:
    """The phones of one data file. A phone is a state directory and an index."""

    def __init__(self, is_evaluating):
        self.is_evaluating = is_evaluating
        self.rows = [f"user{index // 5} initial-{index}" for index in range(30)]
        self.held_texts = {}
        self.owners = {}
        self.locations = {}
        self.night_ranges = {}

    def run_part(self, directory, assignment, part_index, night_count):
        part, population = (part_index, PART_COUNT), assignment.population
        for key in assignment.list_removed_keys(part):
            assert key.is_evaluating == self.is_evaluating
            self.held_texts[directory, key.index] = []
        for index in assignment.list_phone_indexes(part):
            PhoneKey(index, self.is_evaluating).get_directory(directory).mkdir(exist_ok=True)
            phone, texts = (directory, index), population.get_messages(index)
            self.held_texts[phone] = texts
            assert population.count_messages(index) == len(texts)
            users = set(map(get_user, texts))
            assert users <= self.owners.setdefault(phone, users), "a phone gained a user"
            nights = [population.get_current_messages(index, night) for night in range(night_count)]
            for text in texts:
                assert self.locations.setdefault(text, phone) == phone, "a message changed phones"
                night_range = [text in night for night in nights]
                assert self.night_ranges.setdefault(text, night_range) == night_range


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_directory_shared", [False, True])
@pytest.mark.parametrize(
    "values",
    [
        {},
        {"phones": 4},
        {"phones": 11},
        {"nights": 3},
        {"phones": 4, "nights": 3},
        {"phones": 9, "nights": 2},
    ],
)
def test_random_file_changes_move_no_message_and_keep_no_removed_one(
    tmp_path, values, is_directory_shared, seed
):
    random_source = random.Random(seed)
    settings = FleetSettings(**values)
    models = [FleetModel(is_evaluating=False), FleetModel(is_evaluating=True)]
    run_number = 0
    for step_index in range(60):
        # A part may miss versions of the files. Without `phones`, it may also miss the first.
        is_partial = random_source.random() < 0.4 if step_index else not settings.phones
        for part_index in [random_source.randrange(PART_COUNT)] if is_partial else range(PART_COUNT):
            directory = tmp_path / str(0 if is_directory_shared else part_index)
            corpora = [group_rows(model.rows) for model in models]
            bundle = create_bundle(run_number)
            assignments = assign_phones(directory, bundle, settings, *corpora, may_replace_users=True)
            for model, assignment in zip(models, assignments, strict=True):
                model.run_part(directory, assignment, part_index, settings.nights)
        for model in models:
            if not is_partial:
                assert sorted(text for texts in model.held_texts.values() for text in texts) == sorted(
                    model.rows
                )
            change_rows(model.rows, random_source, step_index)
        if step_index % 25 == 24:
            run_number += 1
            models[0].night_ranges.clear()


def test_equal_messages_of_a_divided_user_keep_their_count(tmp_path):
    assert read_phone_messages(tmp_path, {"ann": ["ok"] * 4}, phones=2) == {0: ["ok"] * 2, 1: ["ok"] * 2}
    assert read_phone_messages(tmp_path, {"ann": ["ok"] * 3}, phones=2) == {0: ["ok"] * 2, 1: ["ok"]}


def test_next_run_divides_new_text_among_the_nights(tmp_path):
    read_phone_messages(tmp_path, {"ann": ["old"]}, nights=2)
    texts = list(map(str, range(12)))
    assert read_phone_messages(tmp_path, {"ann": texts}, run_number=1, nights=2) == {0: texts[:10]}


def test_returning_user_gets_the_former_phone(tmp_path):
    expected = read_phone_messages(tmp_path, CORPUS)
    assert read_phone_messages(tmp_path, {"dan": ["new"], "cy": CORPUS["cy"]}) == {
        2: CORPUS["cy"],
        3: ["new"],
    }
    assert read_phone_messages(tmp_path, dict(reversed(CORPUS.items()))) == expected


@pytest.mark.parametrize(
    ("corpus", "evaluating_corpus", "values", "cause"),
    [
        ({"ann": ["removed before"]}, None, {}, "--data has none of the 1 users"),
        ({"bob": ["a"], "new": ["b"]}, {"other": ["c"]}, {}, "--eval-data has none of the 1 users"),
        (CORPUS, None, {"nights": 2}, "nights is 2"),
        (CORPUS, None, {"mean_messages_per_phone": 2}, "mean_messages_per_phone is 2"),
    ],
)
def test_refused_call_changes_no_file(tmp_path, corpus, evaluating_corpus, values, cause):
    for earlier_corpus in (CORPUS, {"bob": ["a"]}):
        assign_phones(tmp_path, create_bundle(), FleetSettings(), earlier_corpus, {"eve": ["a"]})
    expected = read_files(tmp_path)
    with pytest.raises(ConfigurationError, match=cause):
        assign_phones(tmp_path, create_bundle(), FleetSettings(**values), corpus, evaluating_corpus)
    assert read_files(tmp_path) == expected


def test_directory_of_an_unrelated_run_is_refused_before_its_conversion(tmp_path):
    (tmp_path / "000000").mkdir()
    write_marker(tmp_path / "000000", Marker(run_id=bytes([9]) * 16))
    with pytest.raises(ConfigurationError, match="belongs to another run"):
        read_phone_messages(tmp_path, CORPUS)
    assert not read_files(tmp_path)


def test_directory_of_another_locales_run_is_refused(tmp_path):
    """The phones would erase the first run's rows, and train them again at its next start."""
    assign_phones(tmp_path, create_bundle(locales=("pt",)), FleetSettings(), CORPUS)
    with pytest.raises(ConfigurationError, match="separate --state-dir"):
        assign_phones(tmp_path, create_bundle(1, locales=("en",)), FleetSettings(), CORPUS)


def test_phone_whose_user_was_removed_under_release_0_3_0_is_erased(tmp_path):
    bundle = create_bundle(format_version=2)
    for name in ("000000", "000001", "100234"):
        (tmp_path / name).mkdir()
        snapshot = encode_record({"run_id": bundle.run_id, "secret": bytes(32)})
        (tmp_path / name / "snapshot.msgpack").write_bytes(snapshot)
    assert assign_phones(tmp_path, bundle, FleetSettings(), {"a": ["a"]})[0].removed_keys == [PhoneKey(1)]


def test_deleted_file_is_refused(tmp_path):
    read_phone_messages(tmp_path, CORPUS)
    (tmp_path / "000001").mkdir()
    write_marker(tmp_path / "000001", Marker(run_id=create_bundle().run_id))
    (tmp_path / "training-assignment.json").unlink()
    with pytest.raises(ConfigurationError, match="is missing"):
        read_phone_messages(tmp_path, CORPUS)


def test_damaged_file_is_refused(tmp_path):
    (tmp_path / "training-assignment.json").write_text("{")
    with pytest.raises(ConfigurationError, match="is damaged"):
        read_phone_messages(tmp_path, CORPUS)


@pytest.mark.parametrize("has_file", [True, False], ids=["0.4.0", "0.3.0"])
@pytest.mark.parametrize("case", RELEASED_CASES, ids=lambda case: str(case["settings"]))
def test_released_fleet_keeps_its_phones_and_parts(tmp_path, case, has_file):
    settings = FleetSettings(**case["settings"])
    (tmp_path / "000001").mkdir()
    corpus = CORPUS
    if has_file:
        write_old_assignment(tmp_path, case["assignment"])
        corpus = CORPUS if settings.mean_messages_per_phone else dict(reversed(CORPUS.items()))
    for _ in range(2):
        assert read_phone_messages(tmp_path, corpus, 1, format_version=2, **case["settings"]) == dict(
            enumerate(case["messages"])
        )
    assignment = assign_phones(tmp_path, create_bundle(format_version=2), settings, corpus)[0]
    assert assignment.list_phone_indexes((1, 2)) == list(range(1, len(case["messages"]), 2))
    assert list(read_files(tmp_path)) == ["training-assignment.json"]


@pytest.mark.parametrize("case", RELEASED_CASES[2:5], ids=lambda case: str(case["settings"]))
def test_released_division_with_changed_text_is_refused_only_in_its_run(tmp_path, case):
    write_old_assignment(tmp_path, case["assignment"])
    corpus = CORPUS | {"ann": CORPUS["ann"][1:]}
    with pytest.raises(ConfigurationError, match="once with the previous --data"):
        read_phone_messages(tmp_path, corpus, **case["settings"])
    population = assign_phones(tmp_path, create_bundle(1), FleetSettings(**case["settings"]), corpus)[
        0
    ].population
    assert sum(map(population.count_messages, population.phone_indexes)) == sum(map(len, corpus.values()))


def test_part_in_a_new_directory_agrees_with_a_converted_one_in_every_run(tmp_path):
    corpus = {f"user{index}": [f"user{index} text"] for index in range(12)}
    for index in range(0, len(corpus), 2):
        PhoneKey(index).get_directory(tmp_path / "converted").mkdir(parents=True)
    moved_keys = []

    def list_part(name, bundle, part_index):
        assignment, _ = assign_phones(
            tmp_path / name, bundle, FleetSettings(), corpus, erase_moved_phone=moved_keys.append
        )
        return assignment.list_phone_indexes((part_index, 2))

    for run_number, bundle in enumerate([create_bundle(0, format_version=2), create_bundle(1)]):
        indexes = list_part("converted", bundle, 0)
        assert sorted(indexes + list_part(f"new-{run_number}", bundle, 1)) == list(range(len(corpus)))
        assert set(range(0, len(corpus), 2)) - set(indexes) <= {key.index for key in moved_keys}
        assert bool(moved_keys) == bool(run_number)


def test_user_whose_phone_a_release_gave_away_gets_a_new_one(tmp_path):
    digests = [hashlib.sha256(user.encode()).hexdigest()[:32] for user in ("ann", "bob")]
    write_old_assignment(tmp_path, dict.fromkeys(digests, "phone 0"))
    assert read_phone_messages(tmp_path, {"bob": ["b"]}) == {0: ["b"]}
    assert read_phone_messages(tmp_path, {"ann": ["a"], "bob": ["b"]}) == {0: ["b"], 1: ["a"]}


def test_unassigned_directories_go_to_no_new_user_and_only_evaluating_ones_are_removed(tmp_path):
    for key in (PhoneKey(index, is_evaluating) for index in (0, 1) for is_evaluating in (False, True)):
        key.get_directory(tmp_path).mkdir()
    training, evaluating = assign_phones(
        tmp_path, create_bundle(), FleetSettings(), {"a": ["a"]}, {"b": ["b"]}
    )
    assert (training.removed_keys, evaluating.removed_keys) == ([], [PhoneKey(1, is_evaluating=True)])
    assert read_phone_messages(tmp_path, {"a": ["a"], "c": ["c"]}) == {0: ["a"], 2: ["c"]}
