"""The check of an answer's limits in Python and C++, on the cases that the Rust client also passes."""

import copy
import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from cairn_client.models import Answer, Arrivals

from support import REPOSITORY

DOCUMENT = json.loads((REPOSITORY / "clients/limit_cases.json").read_text())
# Reads a list of answers with their limits, and prints the reasons of each.
CPP_PROGRAM = """
#include <iostream>
#include "cairn_answer.hpp"

int main() {
    for (const nlohmann::json& input : nlohmann::json::parse(std::cin)) {
        const nlohmann::json& given = input[1];
        cairn::AnswerLimits limits{10800};
        limits.kinds = given.value("kinds", limits.kinds);
        limits.min_covered_share = given.value("min_covered_share", limits.min_covered_share);
        if (given.contains("min_history_s")) limits.min_history_s = given["min_history_s"];
        if (given.contains("min_estimated_recall")) limits.min_estimated_recall = given["min_estimated_recall"];
        for (const auto& shortfall : cairn::list_shortfalls(input[0], limits)) std::cout << shortfall.reason << ' ';
        std::cout << std::endl;
    }
}
"""


def build_answer(case: dict[str, Any]) -> dict[str, Any]:
    answer: dict[str, Any] = copy.deepcopy(DOCUMENT["answer"]) | case.get("answer", {})
    answer["coverage"]["thaw_hole"] |= case.get("thaw_hole", {})
    if "pending" in case:
        answer["pending"] = [DOCUMENT["feature"] | {"properties": DOCUMENT["feature"]["properties"] | case["pending"]}]
    return answer


def test_the_python_check_gives_the_expected_reasons() -> None:
    for case in DOCUMENT["cases"]:
        result = Answer.model_validate(build_answer(case)).check_limits(max_age_s=10800, **case.get("limits", {}))
        assert [shortfall.reason for shortfall in result.shortfalls] == case["expected"], case
        assert bool(result) == (case["expected"] == [])


@pytest.mark.parametrize("flags", [{}, {"reset": True}, {"catching_up": True}])
def test_a_reset_or_catching_up_in_a_watch_fails_the_check_until_the_next_query(flags: dict[str, bool]) -> None:
    answer = Answer.model_validate(build_answer({}))
    for members in (flags, {}):
        answer.apply_changes(Arrivals.model_validate({"features": [], "truncated": False} | members))
        assert answer.catching_up == ("catching_up" in members)
        assert bool(answer.check_limits(max_age_s=10800)) == (not flags)


def test_the_cpp_check_gives_the_expected_reasons(tmp_path: Path) -> None:
    executable = tmp_path / "check"
    compiler = ["c++", "-std=c++17", f"-I{REPOSITORY / 'clients/cpp'}", "-x", "c++", "-", "-o", str(executable)]
    subprocess.run(compiler, input=CPP_PROGRAM, text=True, check=True)
    inputs = [[build_answer(case), case.get("limits", {})] for case in DOCUMENT["cases"]]
    output = subprocess.check_output([executable], input=json.dumps(inputs), text=True)
    assert [line.split() for line in output.splitlines()] == [case["expected"] for case in DOCUMENT["cases"]]
