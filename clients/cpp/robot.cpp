// A robot's two jobs: log what it sees, and check an area before entering it. It needs libcurl and nlohmann/json.
//
//     c++ -std=c++17 robot.cpp -lcurl -o robot
//     CAIRN_URL=http://127.0.0.1:7700 CAIRN_TOKEN=... ./robot AREA

#include <curl/curl.h>

#include <chrono>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <thread>

#include "cairn_answer.hpp"

using nlohmann::json;
using Clock = std::chrono::system_clock;

// Hazard headers may be this old: about two contact cycles.
constexpr double MAX_AGE_S = 3 * 3600;

struct ApiError : std::runtime_error {
    long status;
    ApiError(long status, const std::string& body)
        : std::runtime_error("HTTP " + std::to_string(status) + ": " + body), status(status) {}
};

// The node on this robot. One thread at a time may use a Client.
class Client {
  public:
    Client(std::string url, std::string token) : url_(std::move(url)), token_(std::move(token)) {}

    // Returns the response's body. Every request is safe to repeat, so this waits up to 30 s for a node that is
    // restarting or busy.
    std::string send_request(const char* method, const std::string& path, const std::string& body = "",
                             const std::string& media_type = "application/json") {
        std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
            curl_slist_append(nullptr, ("Content-Type: " + media_type).c_str()), curl_slist_free_all);
        std::string response;
        CURL* curl = curl_.get();
        curl_easy_reset(curl);
        curl_easy_setopt(curl, CURLOPT_URL, (url_ + path).c_str());
        curl_easy_setopt(curl, CURLOPT_NOPROXY, "*");
        curl_easy_setopt(curl, CURLOPT_TIMEOUT, 60L);
        curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, method);
        curl_easy_setopt(curl, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
        curl_easy_setopt(curl, CURLOPT_XOAUTH2_BEARER, token_.c_str());
        curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_bytes);
        curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response);
        if (!body.empty()) {
            curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
            curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
            curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.data());
        }
        const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
        while (true) {
            response.clear();
            const CURLcode result = curl_easy_perform(curl);
            long status = 0;
            curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
            if (result == CURLE_OK && status < 300) return response;
            const bool is_transient = result != CURLE_OK || status == 429 || status == 503;
            if (!is_transient || std::chrono::steady_clock::now() > deadline) {
                if (result != CURLE_OK) throw std::runtime_error(curl_easy_strerror(result));
                throw ApiError(status, response);
            }
            curl_off_t retry_after_s = 0;
            curl_easy_getinfo(curl, CURLINFO_RETRY_AFTER, &retry_after_s);
            std::this_thread::sleep_for(std::chrono::seconds(retry_after_s > 0 ? retry_after_s : 1));
        }
    }

  private:
    static size_t append_bytes(char* bytes, size_t, size_t size_bytes, void* response) {
        static_cast<std::string*>(response)->append(bytes, size_bytes);
        return size_bytes;
    }

    std::string url_;
    std::string token_;
    std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_{curl_easy_init(), curl_easy_cleanup};
};

std::string format_time(Clock::time_point time) {
    const std::time_t seconds = Clock::to_time_t(time);
    std::tm utc;
    char text[32];
    std::strftime(text, sizeof text, "%Y-%m-%dT%H:%M:%SZ", gmtime_r(&seconds, &utc));
    return text;
}

void run_capture_loop(Client& client) {
    for (int step = 0; step < 5; ++step) {
        // json formats a number with a decimal point in every locale.
        const std::string path = "/v1/observations?kind=passability_note&radius_m=60&lon=-149.5&lat=" +
                                 json(68.5 + 0.001 * step).dump() + "&captured_at=" + format_time(Clock::now());
        try {
            const std::string payload = "firm ground at step " + std::to_string(step);
            const json response = json::parse(client.send_request("POST", path, payload, "text/plain"));
            std::cout << "stored " << response.at("id").get<std::string>() << '\n';
        } catch (const ApiError& error) {
            // The node is full of unsaved data. The capture was not stored: keep it, or capture less, until a pass.
            if (error.status != 507) throw;
            std::cerr << error.what() << '\n';
        }
    }
}

std::string format_position(const json& header) { return header.at("lat").dump() + ", " + header.at("lon").dump(); }

void check_area(Client& client, const std::string& area) {
    const json answer = json::parse(client.send_request("POST", "/v1/query", json{{"area", area}}.dump()));
    // These include the hazards whose payloads are not on board, and exclude those that have been corrected.
    const std::vector<json> headers = cairn::list_current_headers(answer);
    for (const json& header : headers) {
        const bool is_withdrawal =
            header.contains("supersedes") && header.at("properties").value("withdrawn", json()) == true;
        if (header.at("kind") == "thaw_hole" && !is_withdrawal) {
            std::cout << "avoid " << header.at("radius_m") << " m around " << format_position(header) << '\n';
        }
    }
    // An empty answer can also mean that nothing has been delivered yet.
    const std::vector<cairn::Shortfall> shortfalls = cairn::list_shortfalls(answer, {MAX_AGE_S});
    if (shortfalls.empty()) std::cout << "enter " << area << ", around its hazards\n";
    for (const auto& [reason, kind] : shortfalls) {
        std::cout << "do not enter " << area << " yet: " << reason << ' ' << kind << '\n';
    }
    const json progress = json::parse(client.send_request("GET", "/v1/intents/next-leg/progress"));
    for (const json& pass : progress.at("passes")) {
        const json& gain = pass.at("expected_gain");
        if (gain.is_number() && gain > 0) {
            std::cout << "waiting until " << pass.at("end_at") << " should add " << gain << " to the recall\n";
        }
    }
    for (const json& header : headers) {
        const std::string id = header.at("id");
        try {
            const std::string payload = client.send_request("GET", "/v1/observations/" + id + "/payload");
            std::cout << header.at("kind") << " from " << header.at("source") << " at " << header.at("captured_at")
                      << ": " << payload.size() << " bytes\n";
        } catch (const ApiError& error) {
            // The payload is pending, or has been evicted or found damaged since the query.
            if (error.status != 404) throw;
            std::cout << "unread " << header.at("kind") << " at " << format_position(header) << '\n';
        }
    }
}

int main(int argument_count, char** arguments) {
    const char* url = std::getenv("CAIRN_URL");
    const char* token = std::getenv("CAIRN_TOKEN");
    if (!url || !token || argument_count != 2) {
        std::cerr << "set CAIRN_URL and CAIRN_TOKEN, and pass the name of an area\n";
        return 2;
    }
    curl_global_init(CURL_GLOBAL_DEFAULT);
    try {
        Client client(url, token);
        const std::string area = arguments[1];
        // The earlier the fleet knows, the more passes can bring observations of the area.
        const json intent = {{"area", area}, {"expected_at", format_time(Clock::now() + std::chrono::hours(1))}};
        client.send_request("PUT", "/v1/intents/next-leg", intent.dump());
        run_capture_loop(client);
        check_area(client, area);
        client.send_request("DELETE", "/v1/intents/next-leg");
    } catch (const std::exception& error) {
        std::cerr << "error: " << error.what() << '\n';
        return 1;
    }
}
