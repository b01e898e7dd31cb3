// Reading an answer of POST /v1/query safely. It needs nlohmann/json.

#pragma once

#include <algorithm>
#include <ctime>
#include <iomanip>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

namespace cairn {

// What the caller needs of an answer. docs/answers.md describes each member.
struct AnswerLimits {
    double max_age_s;
    std::vector<std::string> kinds = {};
    std::optional<double> min_history_s = {};
    std::map<std::string, double> min_covered_share = {};
    std::optional<double> min_estimated_recall = {};
};

// One limit that an answer does not meet. `kind` is empty if it concerns the whole answer.
struct Shortfall {
    std::string reason;
    std::string kind = {};
};

// Returns the whole seconds since 1970 of one of the node's times, which are all UTC.
inline double parse_time_s(const std::string& text) {
    std::tm utc{};
    std::istringstream stream(text);
    if (!(stream >> std::get_time(&utc, "%Y-%m-%dT%H:%M:%S"))) throw std::invalid_argument("invalid time " + text);
    return static_cast<double>(timegm(&utc));
}

// Returns the headers that a map should show: those of both lists, except the ones that a correction has replaced. Each
// gets the member `is_pending`. A correction that is dated in the future replaces nothing. An entry with
// `has_unknown_corrections` stays, because it may be a hazard, and is a shortfall.
inline std::vector<nlohmann::json> list_current_headers(const nlohmann::json& answer) {
    std::vector<nlohmann::json> headers;
    std::set<nlohmann::json> future_ids;
    for (const std::string list : {"features", "pending"}) {
        for (const nlohmann::json& feature : answer.at(list)) {
            nlohmann::json& header = headers.emplace_back(feature.at("properties"));
            header["is_pending"] = list == "pending";
            if (header.value("captured_in_future", false)) future_ids.insert(header.at("id"));
        }
    }
    const auto is_replaced = [&](const nlohmann::json& header) {
        const nlohmann::json ids = header.value("superseded_by", nlohmann::json::array());
        return std::any_of(ids.begin(), ids.end(), [&](const nlohmann::json& id) { return future_ids.count(id) == 0; });
    };
    headers.erase(std::remove_if(headers.begin(), headers.end(), is_replaced), headers.end());
    return headers;
}

// Returns nothing if `answer` was fresh and complete enough at its `answered_at`.
inline std::vector<Shortfall> list_shortfalls(const nlohmann::json& answer, const AnswerLimits& limits) {
    // A claim that is dated further in the future shows that a clock is wrong, so its age is unknown.
    constexpr double max_clock_error_s = 120;
    std::vector<Shortfall> shortfalls;
    for (const char* flag : {"truncated", "catching_up"}) {
        if (answer.at(flag)) shortfalls.push_back({flag});
    }
    const nlohmann::json& coverage = answer.at("coverage");
    std::vector<std::string> kinds = limits.kinds;
    for (const auto& [kind, figures] : coverage.items()) {
        if (limits.kinds.empty() && figures.at("distinct")) kinds.push_back(kind);
    }
    if (kinds.empty()) shortfalls.push_back({"unverified"});
    const double now_s = parse_time_s(answer.at("answered_at"));
    for (const std::string& kind : kinds) {
        if (!coverage.contains(kind) || coverage[kind].at("complete_through").is_null()) {
            shortfalls.push_back({"unverified", kind});
            continue;
        }
        const double age_s = now_s - parse_time_s(coverage[kind].at("complete_through"));
        const double history_s = now_s - parse_time_s(coverage[kind].at("complete_since"));
        const bool has_enough_history = limits.min_history_s && history_s >= *limits.min_history_s;
        const auto max_history_s = coverage[kind].value("max_history_s", nlohmann::json());
        const bool exceeds_kind =
            limits.min_history_s && max_history_s.is_number() && !(*limits.min_history_s <= max_history_s.get<double>());
        const bool lacks_history = coverage[kind].at("lacks_history") == true || exceeds_kind;
        if (age_s < -max_clock_error_s) shortfalls.push_back({"wrong_clock", kind});
        if (!(age_s <= limits.max_age_s)) shortfalls.push_back({"stale", kind});
        if (lacks_history && !has_enough_history) shortfalls.push_back({"lacks_history", kind});
    }
    std::set<std::string> uncertain_kinds;
    for (const nlohmann::json& header : list_current_headers(answer)) {
        if (header.value("has_unknown_corrections", false)) uncertain_kinds.insert(header.at("kind").get<std::string>());
    }
    for (const std::string& kind : kinds) {
        if (uncertain_kinds.count(kind) > 0) shortfalls.push_back({"unknown_corrections", kind});
    }
    for (const auto& [kind, min_share] : limits.min_covered_share) {
        const double share = coverage.contains(kind) ? coverage[kind].at("covered_share").get<double>() : 0;
        if (!(share >= min_share)) shortfalls.push_back({"low_coverage", kind});
    }
    const nlohmann::json& recall = answer.at("estimated_recall");
    if (limits.min_estimated_recall && !(recall.is_number() && recall.get<double>() >= *limits.min_estimated_recall)) {
        shortfalls.push_back({"low_recall"});
    }
    return shortfalls;
}

}  // namespace cairn
