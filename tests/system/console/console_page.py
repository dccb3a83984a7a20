"""Operates the console through its accessible roles and names."""

import re

from playwright.sync_api import expect

from cluster.harness import wait_until


def read_version(locator):
    return int(re.search(r"opology version (\d+)", locator.inner_text())[1])


class ConsolePage:
    def __init__(self, page, cluster, screenshot_directory):
        description = cluster.read_cluster_file()
        self.page = page
        self.url = description["gateways"][0] + "/"
        self.token = description["token"]
        self.screenshot_directory = screenshot_directory
        self.mode = page.get_by_label("Display mode")
        self.banner = page.get_by_role("alert")
        self.dialog = page.get_by_role("dialog")

    def get_region(self, name):
        return self.page.get_by_role("region", name=name, exact=True)

    def get_rows(self, region_name, text=None):
        return self.get_region(region_name).locator("tbody tr", has_text=text)

    def get_chart(self, region_name):
        return self.get_region(region_name).get_by_role("img", name="Chart of")

    def expect_chart(self, region_name, description):
        """Wait until the chart's text alternative matches the regular expression `description`."""
        expect(self.get_chart(region_name)).to_have_attribute("aria-description", re.compile(description))

    def select_trend(self, label):
        self.page.get_by_label("Trend duration").select_option(label=label)

    def get_snapshot_id(self):
        return int(self.page.locator("time").get_attribute("title").removeprefix("Snapshot "))

    def click_button(self, name):
        self.page.get_by_role("button", name=name).click()

    def open_tab(self, name):
        self.page.get_by_role("tab", name=name).click()

    def search_element(self, query):
        field = self.page.get_by_role("combobox", name="Search")
        field.fill(query)
        field.press("Enter")

    def pause_display(self):
        """Select the newest estimate in the timeline, and return its snapshot ID once it is displayed."""
        timeline = self.get_region("Timeline")
        timeline.locator("button.published, button.degraded").last.click()
        time_of_day = timeline.locator("[aria-current=true]").get_attribute("title").split()[0]
        expect(self.page.locator("time")).to_have_text(time_of_day)
        return self.get_snapshot_id()

    def wait_for_version(self, version):
        """The cluster adds topology versions of its own, so a later one may be displayed."""
        label = self.page.get_by_role("banner").get_by_text("Topology version")
        wait_until(lambda: read_version(label) >= version, f"version {version} is displayed")

    def confirm_change(self):
        """Return once the displayed estimate reflects the change."""
        self.click_button("Confirm")
        expect(self.dialog).to_contain_text("Saved as topology version")
        version = read_version(self.dialog)
        self.click_button("Done")
        self.wait_for_version(version)

    def submit_change(self, row, action):
        row.get_by_role("button", name=action).click()
        self.confirm_change()

    def edit_responses(self, url_pattern, edit_document):
        """Pass each matching JSON response to `edit_document` before the page receives it."""

        def handle_route(route):
            response = route.fetch()
            if not response.ok:
                route.fulfill(response=response)
                return
            document = response.json()
            edit_document(document)
            route.fulfill(json=document)

        self.page.route(url_pattern, handle_route)

    def count_pixels(self, region_name, color_name):
        """Count the pixels of a region's canvas that have the color of the CSS property --`color_name`."""
        script = """(canvas, name) => {
            const color = parseInt(getComputedStyle(canvas).getPropertyValue(`--${name}`).slice(1) + "ff", 16);
            const image = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
            const pixels = new DataView(image.data.buffer);
            // A translucent fill of the same color over a pixel can change each channel by rounding.
            const isMatch = (pixel) =>
                [0, 8, 16, 24].every((shift) => Math.abs(((pixel >>> shift) & 255) - ((color >>> shift) & 255)) <= 2);
            let count = 0;
            for (let offset = 0; offset < pixels.byteLength; offset += 4) count += isMatch(pixels.getUint32(offset));
            return count;
        }"""
        return self.get_region(region_name).locator("canvas").evaluate(script, color_name)

    def save_screenshot(self, name):
        self.page.screenshot(path=self.screenshot_directory / f"{name}.png")
